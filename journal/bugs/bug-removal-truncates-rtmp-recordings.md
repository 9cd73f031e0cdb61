# Removing a node truncated the recordings of its RTMP publishers

Found by independent testing of the operator's tools. Each recording lacked its last 13 to 49 frames, which were on the disk that the guide discards.

**Cause.** The node never closed publishers that cannot be told to move, and lost its links with their segments open.

**Fix.** 2 s after the last step of the cells, a leaving node closes its publishers and refuses claims. It stays until their segments are stored.

**Test.** `StoreRemovalTest.RemovedNodeStoresTheOpenSegmentsOfItsPublishersBeforeItLeaves`.

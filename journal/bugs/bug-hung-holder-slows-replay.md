# A holder with a hung disk made replay slower than real time

**Found by** independent testing of operations.

**Cause.** Every fetch tried the nearest holder first, and waited 5 s for it.

**Fix.** A holder whose download has failed is tried last for a minute.

**Cost.** After a brief failure, replay uses a more distant holder for that minute.

**Test.** `ListingCheckTest.HolderWithHungDiskDelaysOnlyOneFetch`.

# A complete live list omitted a briefly absent node

**Found by** independent testing of client histories under faults.

**Symptom.** About 0.3 s after the path between a node and its site's advertiser had failed, lists with `is_complete` lacked that node's streams, which lost no frame.

**Cause.** The collection took a node that is absent from the view for one without a lease, at once.

**Fix.** It [queries such a node](../live-list.md#nodes-that-have-just-left-the-view) until 1.3 s after its departure.

**Cost.** A list that is requested just after a node's failure takes up to 1.3 s. One that is requested within 1.3 s of a boot is incomplete while a node has not been seen.

**Tests.** `ListsTheStreamsOfANodeThatReturnsWithinItsLease`, `WaitsForAnAbsentNodeOnlyUntilItsLeasesHaveEnded` and `AbsentNodeThatHasAnsweredMustSendEveryPage`.

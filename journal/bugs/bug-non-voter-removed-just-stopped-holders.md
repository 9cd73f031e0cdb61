# A node that is no voter accepted the removal of holders that had just stopped

**Found by** reading the check for a recent stop.

**Symptom.** `topology apply` at such a node was accepted before the catalog had counted the segments without a reachable copy. The removed nodes then stayed, as a later step checks the count too.

**Cause.** Only voters recorded when nodes stop, but the node that takes a change validates it.

**Fix.** Every node records that.

**Cost.** One pass over the nodes for each change of the membership, at most five times per second.

**Tests.** `SlowDiskStoreRemovalTest`, at a node that is no voter.

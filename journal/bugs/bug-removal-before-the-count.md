# The removal of stopped nodes was accepted before their segments were counted

**Found by** a simulator test, when a change of the reports' timing shifted its phase. The earlier timing fails in 8 of 16 phases too.

**Symptom.** A change that removed both holders of some segments was committed if it came just after their stop. The departure has its own check, so by the code the nodes would have stayed, and the change with them.

**Cause.** The view can lose a node before the catalog members advertise that they are counting.

**Fix.** A voter refuses to remove a node that it saw running within the last second. A node that is no voter does not track that, and relies on the departure's check.

**Cost.** Such a request must be repeated.

**Tests.** `SlowDiskStoreRemovalTest.RefusesToRemoveStoppedHoldersWhileTheirSegmentsAreCounted` failed before the fix.

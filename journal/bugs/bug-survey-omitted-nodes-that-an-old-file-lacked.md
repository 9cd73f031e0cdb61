# A registrar with an old file asked no node, and repeated generations

**Found by** independent testing of the operator's procedures.

**Symptom.** One of two sites was replaced. Later the registrar started with an empty disk and its original file, or from an older backup. It reset nothing, issued a generation again, and lost its bans.

**Cause.** The survey asked the nodes of the boot's topology. The current topology removed those from it, and added none, so it was complete without an answer.

**Fix.** A running survey asks every node that a new topology adds.

**Cost.** A reset also waits for a node that is added during the recovery, as it does for one that was added before the boot.

**Tests.** `EmptyDiskWithAnOldFileAsksTheNodeThatHasReplacedItsPeer`.

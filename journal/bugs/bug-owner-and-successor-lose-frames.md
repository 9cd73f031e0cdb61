# Frames were lost if an owner and its successor failed together

**Found by** reading, when [one replica replaced the broadcast](../repair-amplification.md) inside a site.

**Cause.** Only the first successor knew the owner's receivers, and the copy for it was never replayed.

**Fix.** Three successors have the list. The one copy goes to the first whose channel works, and on to a later one if that channel then fails. An idle channel notices a failure only after it has carried data, so that replay is necessary.
An earlier attempt with two successors still lost frames, and exceeded the limit of packets for owners behind a queue. A queue alone now selects no later successor.

**Cost.** Three times the replicas, and up to three messages for each change of a list. The failure of four nodes of a site at once can still lose frames.

**Test.** `OwnerFailureTest.LosesNoFrameIfAnOwnerAndItsSuccessorFail`, which was an expected failure. `DelayedOwnerTest` bounds the packets.

# One publisher's burst delayed the acknowledgements of the others

**Found by** independent testing of access control and input limits.

**Symptom.** 250,000 one-frame segments from one publisher made another wait 16 s for an acknowledgement.

**Cause.** Every segment entered the queues to the stores and the index at once, and those are first in, first out. A small segment was
also charged only for its bytes, a tenth of its memory.

**Fix.** A session has at most 256 segments in their first attempt; the rest wait in its own queue. A segment that must retry frees its
slot, so a missing quorum keeps nothing from the disk. Each segment counts as at least 1 KiB of `max_pending_bytes`.

**Cost.** One session makes at most 256 segments durable per acknowledgement delay.

**Tests.** `ReplicationTest.BurstOfOneSessionDoesNotDelayAnotherSession` and `StoresEverySegmentOfBurstWhileIndexHasNoQuorum`.

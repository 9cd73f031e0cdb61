# With many publishers, waiting media took seconds to reach the disk

Found by independent testing of the limits.

**Symptom.** An edge with 500 publishers was cut off for 4 s and killed. Each recording lacked 3.3 s instead of 500 ms.

**Cause.** Each version of each held segment had two syncs of its own, one after the other.

**Fix.** The files of a group are synced concurrently, and share the sync of their directory. So do deletions and moves to `recovered/`. The loss is now 0.3 s; see [the design](../retries-and-backpressure.md#the-spool).

**Cost.** Up to 63 more threads while a group is written.

**Tests.** `SpoolDirectoryTest.WritesEachFileOfAGroupUnderItsOwnName` and `SpoolTest.AllPublishersShareOneGroupCommit`.

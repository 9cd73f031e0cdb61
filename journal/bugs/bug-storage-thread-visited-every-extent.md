# One iteration of the storage thread visited every extent

Found by listing the loops over tables, after [a registrar's](bug-large-registrar-aborted-at-boot.md) had stopped relays.

**Symptom.** With 250,000 extents, which 32 million segments fill, a change of a region, a hung disk and a failed disk each occupied the thread for about 200 ms, and so did a peer's failure or return for a part of that.
The time grows with the store, and the watchdog aborts the relay at 5 s. A failed disk also queued 32 bytes for each segment.

**Cause.** `Repairer` applied each change to all extents at once, and `SegmentStore` did so for failures of its disk. `ExtentScheduler` bounded only the concurrent tasks, not those that finish at once.

**Fix.** `sweep_table` visits 512 entries per millisecond. `Repairer` merges the changes that arrive during a sweep into the next one, and applies each at once to the extents with a pass in progress, whose answers are older.
Meanwhile its counts can be too low, so the status says `still counting`, and a topology change waits. The scheduler starts 64 tasks per millisecond, the region limits are swept likewise, and the queue of a failed disk has one bit for each segment.

| Longest step of `StorageCluster`, 250,000 extents of 4 segments, one run | Before | After |
| --- | --- | --- |
| A site changes its region | 182 ms | 1 ms |
| The disk hangs | 238 ms | 1 ms |
| The disk fails | 200 ms | 2 ms |

A peer's failure has no such figure, since that harness also runs the catalog's thread. The start still reads all extents, in 1.1 s, but before the thread and its watchdog run.

**Cost.** Repair of the last extent of such a store is scheduled 0.5 s later. A store refuses a copy that would have to displace over 16,384 older extents.

**Tests.** `LargeStoreTest` and `ExtentSchedulerTest`.

# A starved control thread shed streams beside free cores

**Found by** reading the thread controller, and shown with a transit relay of 300 streams whose control thread got a tenth of its core.

**Cause.** The shards got threads only when the control thread had run for 75% of the time, which a starved thread never does.

**Fix.** A saturated control thread that runs for under two thirds of its busy time starts two shard threads, which stay while it lacks its core and they do not.
If they are starved too, no core is free: they are merged again, and not tried for 10 s.

| One run each | Viewer-frames lost or shed | Longest stall, ms |
| --- | --- | --- |
| Before | 4,361 | 3,613 |
| After | 0 | 144 |

**Cost.** On a host without a free core, a saturated relay has two more threads for 2 s in every 12. New threads inherit an affinity that was set for the control thread alone; the measurement undid that.

**Tests.** `StarvedControlThreadTest`.

# With one region, an edge crash loses the frames behind a dropped one

**Found by** independent testing of storage; a regression of [the upload of dropped frames](bug-one-region-omits-dropped-frames.md).

**Symptom.** With an uplink slower than the source, SIGKILL of the edge left 4 s of a broadcast of 18 s. Version 0.3.0 kept 16 s.

**Cause.** The recorder kept the live frames behind a missing one in memory for up to 30 s.

**Tried.** A timeout of 4 s at the edge. It restores the earlier bug for longer dips. Each figure is one run; the dip is to 0.5 Mbit/s under a source of 1.5 Mbit/s.

| Edge | Dip of 4 s, of 878 frames | Dip of 12 s, of 1,463 frames | Crash after 18 s |
| --- | --- | --- | --- |
| 0.3.0 | 757 | 1,119 | 16 s |
| Timeout of 4 s | 878 | 1,203 | 12 s |
| Timeout of 30 s | 878 | 1,463 | 4 s |

**Fix.** Nothing waits in memory: the edge stores each incomplete segment at once, under an id of its own. The linked entry has the cost.

**Test.** `StoredSegmentTest.EdgeCrashLosesOnlyTheOpenSegment`.

# With one region, an edge crash loses the frames behind a dropped one (open)

**Found by** independent testing of storage; a regression of [the upload of dropped frames](bug-one-region-omits-dropped-frames.md).

**Symptom.** With an uplink slower than the source, SIGKILL of the edge left 4 s of a broadcast of 18 s. Version 0.3.0 kept 16 s.

**Cause.** `LateFrameMerger` keeps the live frames behind a missing one in memory for up to 30 s.

**Tried.** A timeout of 4 s at the edge. It restores the earlier bug for longer dips. Each figure is one run; the dip is to 0.5 Mbit/s under a source of 1.5 Mbit/s.

| Edge | Dip of 4 s, of 878 frames | Dip of 12 s, of 1,463 frames | Crash after 18 s |
| --- | --- | --- | --- |
| 0.3.0 | 757 | 1,119 | 16 s |
| Timeout of 4 s | 878 | 1,203 | 12 s |
| Timeout of 30 s | 878 | 1,463 | 4 s |

**Decision.** The 30 s stay. The earlier bug lost frames in every dip while the publisher reported success; this one needs a crash during
a dip or its upload, and loses no acknowledged segment. Segments are immutable, so the edge cannot store one early and complete it later. A fix needs a
write-ahead log of the held frames, which a restart cuts into segments; that was not tried.

**Test.** `one_region_edge_crash_loses_held_frames`, expected to fail.

# Ordinary recording stopped repair and replay

**Found by** independent testing of the core. A node that recorded 90 streams to a store 250 ms away answered no fetch from that store and repaired
nothing, on links that were 27% full. The next site loss destroyed acknowledged segments.

**Cause.** Replay and repair started a chunk only while under 4 MiB of all priorities were in flight. Recording alone exceeds that from 134 Mbit/s at
this round trip, for as long as the streams run.

**Fix.** Each of the two has a share of the window that the other priorities do not count against. While both are busy, recording to that node has half of a small window, and 4 MiB less of a large one.

**Test.** `TransferPriorityTest.ReplayProceedsWhileRecordingFillsTheWindow`.

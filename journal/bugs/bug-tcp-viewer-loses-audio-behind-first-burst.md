# A TCP viewer lost seconds of audio behind its first burst of video

**Found by** an intermittent failure of `test_each_viewer_gets_the_rendition_of_its_downlink` in CI.

**Symptom.** Behind 1.2 Mbit/s, RTMP and HTTP-FLV viewers got 235 to 346 of 346 audio frames in 24 runs (222 in CI), and reached the lower rendition after up to 5 s.

**Cause.** The clip starts at 8 Mbit/s, and the edge wrote 420 KB, or 3 s of the path, before it knew the capacity.

- A blocked socket was not sampled. Each interval then began at a write and ended when that had almost drained, which never counts as a full path. The estimate stayed
  a lower bound, which withholds nothing and selects no lower rendition.
- The limit on the backlog of an unmeasured path was checked only before a write, and only every 150 ms. One write could add over 256 KB.

**Fix.** A blocked socket is sampled every 50 ms while frames wait. A write to an unmeasured path ends at the backlog limit and makes a sample due. With these earlier
samples, `PathJustAboveBitrateGetsEveryFrame` showed a third fault: the first capacity was averaged with a smaller lower bound, and frames that fitted were withheld.
It now replaces that bound.

Both viewers now get all 346 audio frames, and 88 of the lower rendition's 100 pictures (before: 40 or more), so they switch at its second keyframe.

**Cost.** 20 reads of `TCP_INFO` per second for a blocked viewer, and more writes at a join; their CPU time was not measured. In side-by-side runs of native TCP viewers on
eight profiles (steady, joining, fast start, renditions), the share of audio on time differed by at most 0.4 points, and that of decodable video by up to 3 points
in either direction. The exception is a downlink of 85% of the bitrate without renditions and with a join every 4 s: 11% of the video was decodable, against 15%.

**Still open.** The frames that are written before the first measurement can be late, and video then waits for the next keyframe; see
bug-blocked-tcp-downlink-stays-unmeasured.md. The test's QUIC viewer still loses up to 1 s of audio behind that video.

**Tests.** `RtmpConnectionTest.HoldsBurstForDownlinkOfUnknownCapacity`, `TcpDownlinkMeterTest.LimitsWritesUntilCapacityIsMeasured` and
`TcpDownlinkMeterTest.FirstCapacityReplacesSmallerLowerBound`. Only the end-to-end test covers the samples of a blocked socket.

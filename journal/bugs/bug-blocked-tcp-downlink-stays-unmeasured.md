# A saturated TCP downlink stayed unmeasured for seconds

**Found by** tracing the expected failures of slow viewers in `test_renditions.py`.

**Symptom.** A viewer on 1.2 Mbit/s stayed on a rendition of 1.5 Mbit/s for up to 7 s, and nearly all its frames were late.

**Cause.** A path counts as full if bytes that were written a round trip before an interval are unacknowledged at its end. A blocked socket that becomes writable takes
the rest of one write and then the whole backlog. The rate limit of the write marks dropped the second mark, so the backlog was dated by the next wake-up.

**Fix.** Writes at one time share their mark. In the two tests, 83 to 98% of the frames are on time in three runs each, against 52 to 74% in four runs before.

**Still open.** The frames before the first measurement are lost, so both tests still miss the deadline promise. Only a start on the lowest rendition would avoid
that, for every viewer; we did not try it.

**Tests.** `TcpDownlinkMeterTest.MeasuresCapacityBehindWriteThatFollowsBlockedWrite`. `test_lower_rendition_crosses_sites_and_follows_takeover` and
`test_slow_viewers_get_audio_and_video_across_a_released_relay` are expected to fail.

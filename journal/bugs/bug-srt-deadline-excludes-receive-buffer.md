# An SRT frame's deadline starts after the receive buffer

At first we considered two fixes, and built neither.

- Dating frames by their arrival leaves 100 ms of the deadline after the default latency, and nothing after a longer one, so distant viewers would get only gaps.
- Releasing packets early needs a receiver without libsrt's delivery schedule, which also drives its dropping of unrepaired packets. Each repair on a
  phone's uplink would then expire frames that play today.

**Fix.** The second one, as [a receiver of our own](../srt-ingest.md#a-receiver-without-a-delivery-schedule). The fear about repairs was mostly wrong.

**Test.** `test_no_frame_is_played_after_its_deadline`.

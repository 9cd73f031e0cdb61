# An SRT frame's deadline starts after the receive buffer (open)

A known limit of [the design](../srt-ingest.md). We considered two fixes, and built neither.

- Dating frames by their arrival leaves 100 ms of the deadline after the default latency, and nothing after a longer one, so distant viewers would get only gaps.
- Releasing packets early needs a receiver without libsrt's delivery schedule, which also drives its dropping of unrepaired packets. Each repair on a
  phone's uplink would then expire frames that play today.

**Test.** `srt_deadline_excludes_receive_buffer`, expected to fail.

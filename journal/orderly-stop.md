# Stopping a relay in order

## Problem

A drain asks clients to move, but ffmpeg over RTMP, SRT callers and WHIP peers cannot. At the drain
timeout the event loop ended with their sessions open. The destructors closed the connections after the
core had stopped, so nothing finished the open segment or reported the session.

Three sites on loopback, ffmpeg with a keyframe every 5 s, SIGTERM about 6 s into the broadcast, a drain
timeout of 3 s, and an HTTP-FLV viewer at the stopping node; one run each:

| | Watched | Replayed at another site | Closing webhooks | Segment webhooks | Exit after |
| --- | --- | --- | --- | --- | --- |
| 0.2.0, RTMP | 240 | 125 | 0 | 1 | 3.3 s |
| 0.2.0, SRT | 239 | 125 | 0 | 1 | 3.3 s |
| Now, RTMP | 240 | 240 | 1 | 2 | 4.5 s |
| Now, SRT | 239 | 239 | 1 | 2 | 4.4 s |

## Options

Only the chosen ones were built.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who closes the sessions | Each protocol adapter; or the core | The core. It knows every session, whatever its protocol, and its last admitted frame is also the last that any viewer can have seen. Adapters already handle `PublisherClosed`. |
| When | At the signal; or after the drain | After the drain. Native and Enhanced RTMP publishers then still move without a gap. |
| Which webhook | `session.closed`; or `session.disconnected` | `session.disconnected`: the publisher may reconnect, and the ordinary close path already waits for held frames. |
| A second signal | Exit at once; or shorten the phases | Shorten them to 1 s. People press Ctrl-C twice, and the local write takes milliseconds. |

The extra second in the table is the lease handover, which 0.2.0 skipped for publishers that it cut off.

## Wrong guesses

- The test first waited for durable segments in the admin API. With the stopped node down only one copy
  is reachable, so that list stays empty although the replay is whole. It now reads the playlist.
- The first measurement showed 130 frames watched and 240 recorded. Its viewer did not read while it
  waited for the signal; a viewer that keeps reading gave the table's figures.

# Where a late frame cannot be detected

The `deadline` promise has a safety part, that no frame over 500 ms old is played, and a liveness part, that 99% arrive in time on a healthy path.
Each section below gives two executions that a component cannot tell apart. In one, a frame is late. In the other, the path is healthy and the same frame is timely.
Whatever the component does, it breaks one part in one of them. To check a proof, verify that the component's inputs are equal in both columns.

## Clock offset

A relay learns about its neighbor's clock only from datagrams. With delays `f` toward it and `r` back, and its clock ahead by `θ`, it can read `f + θ` and `r − θ`.
Both are unchanged if we add any `x` to `f` and subtract it from `r` and `θ`, as long as no delay becomes negative. Wall clocks do not help, since they may step freely.

Take a path of two links, each with a round trip of 350 ms from its first packet on, and a viewer at the last relay:

| | Execution A | Execution B |
| --- | --- | --- |
| `f`, `r` of each link | 175 ms, 175 ms | 345 ms, 5 ms |
| `θ` of each link | 0 | −170 ms |
| Readings | 175 ms, 175 ms | 175 ms, 175 ms |
| The frame's age | 350 ms: must be delivered | 690 ms: must be dropped |

Every datagram has the same content and the same local arrival time in both. So some assumption about the directions is necessary.
The only bound without one charges each hop its whole round trip, and drops every frame of execution A. On a single link of 350 ms it
would leave 125 ms of the 475 for a repair that takes 350, and for all other hops.

We built that bound (`experiments/whole-round-trip-charge.patch`) and ran `long-haul.toml`, whose path has a round trip of 350 ms and 5% loss, with 8 streams and 12 to 16 viewers for 30 s, once each:

| Viewers' last mile | On time, as shipped | With the whole round trip |
| --- | --- | --- |
| None | 100% | 100% |
| `4g` | 100% | 92.1% |
| `weak-4g` | 95.6% | 0.14% |

We expected the first row to fail too, but parity replaces the retransmissions there. The other rows are ordinary viewers on a healthy path, so the patch is not applied.

**What is minimized.** We assume that a link is symmetric at its shortest round trip (`KnownIssueMakesNoFrameYoungerOnALinkThatWasNeverSymmetric`).
Every other excess of the round trip is [charged to the frame](clock-offset.md#keeping-the-uncertainty), and [after a reboot](bugs/bug-delays-trade-during-reboot.md) that includes a delay which both directions had gained.

Relays drop at 475 ms, which absorbs asymmetries of up to 50 ms along a path. The clients of the native protocol assume nothing, and charge the whole round trip of their last mile.

**Why no timely frame expires.** A hop is charged at most its round trip less the base delay. So a path whose round trip is at most 350 ms is charged under 350 ms,
whatever the history of its links (`ExpiresNoTimelyFrameOnAnyLinkWithARoundTripOf350Ms`).

## Bytes in a TCP connection

An RTMP or HTTP-FLV player presents whatever its socket yields; the formats carry no deadline that it checks. Let the edge write a frame at the age of 100 ms.

| | Execution A | Execution B |
| --- | --- | --- |
| Until the write | A healthy downlink of 20 ms | The same |
| After the write | The segment arrives after 20 ms | It waits 2 s in a queue of the network, or in the socket of a suspended player |
| The frame's age at the player | 120 ms: must be written | 2,100 ms: must not be written |

The edge's inputs are equal up to the write, so it writes in both or in neither. Afterwards it can only send further segments, such as a reset. In B these wait behind the frame in the same queue, and
a player that is suspended has already acknowledged the frame. So no action of the edge prevents the late frame.

**What is minimized.** The edge [writes no frame](../docs/internals/edge.md#slow-downlinks) that it expects to be late, and stops once acknowledgements are overdue.
If the outage loses segments instead of queueing them, a reset prevents their retransmission. The edge [sends one](bugs/bug-flv-viewer-gets-late-frames.md) after 1 s without an acknowledgement.

`experiments/flv_outage_reset.py` has three HTTP-FLV viewers per downlink watch 1 Mbit/s for 60 s; an outage recurs every 15 s. One run each:

| Downlink (round trip, loss in each direction) | Late pictures before, and the oldest | After | Viewers closed | Viewers with a late picture before |
| --- | --- | --- | --- | --- |
| 60 ms, 1% | 0 of 5,372 | 0 of 5,348 | 0 | 0 |
| 100 ms, 3% | 0 of 5,367 | 0 of 5,375 | 0 | 0 |
| 60 ms, 10% | 9 of 5,319; 0.75 s | 5 of 5,241; 0.99 s | 0 | 2 |
| 100 ms, 1%, only 0.6 Mbit/s | 4 of 642; 0.61 s | 6 of 637; 0.63 s | 0 | 2 |
| 250 ms, 1% | 34 of 5,276; 0.69 s | 15 of 5,278; 0.68 s | 0 | 3 |
| Outages of 0.3 s | 23 of 5,318; 0.66 s | 11 of 5,363; 0.54 s | 0 | 3 |
| Outages of 0.7 s | 108 of 5,125; 1.37 s | 40 of 2,616; 1.15 s | 2 | 3 |
| Outages of 3 s | 152 of 4,268; 5.15 s | 0 of 1,332 | 3 | 3 |

**Why not at the first expired byte.** We did not build that rule, because the last column is a lower bound of what it costs: it must close every viewer that would get a late picture.
That is 10 of the 12 on a lossy, slow, distant or briefly interrupted downlink, within a minute, although over 99% of their pictures were timely. Common FLV players do not reconnect.
A player that pauses or reads slowly is not reset either: it has already acknowledged the frames that it will present late.
`flv_viewer_gets_late_frames_after_short_outage` shows what remains.

These viewers had no NAT. Behind one, [the reset must wait](bugs/bug-outage-reset-does-not-reach-player.md) for the end of the outage.

## Before the edge

The deadline starts at a frame's arrival at the edge. If the edge has stopped reading, its own pause delays that arrival, so it dates an RTMP publisher's backlog
by the decode times until the sender's queue [is seen to be empty](bugs/bug-rtmp-blackout-after-edge-pause.md).
That needs the backlog to be in the sender's socket. Let the edge pause for 4 s, and whole frames then arrive at 1.05 times real time:

| | Execution A | Execution B |
| --- | --- | --- |
| The publisher | `ffmpeg -re`, which stopped reading its file while it was blocked, and catches up by 5% | A live encoder behind a proxy or network queue that keeps the boundaries of its writes, with 5% of spare capacity |
| A frame 20 s later | Has waited nowhere: must be delivered | Has waited 3 s because of the pause: must be dropped |

The bytes, the segment boundaries and the arrival times are equal. We deliver, since the frame is timely by its arrival in both (`KnownIssueDatesSlowBacklogThatArrivesInWholeFrames`).
From 7% of spare capacity on, the edge assumes B. That was 10%; a lower value would leave no margin for the jitter of ffmpeg's 5%.

**Disconnecting** the publisher that is still behind when the dating ends is safe in both (`experiments/rtmp-backlog-disconnect.patch`). But A is ordinary use.
After a pause of 4 s (`experiments/rtmp_pause_publishers.py`), `ffmpeg -re` 9.0 then exited with an error and its broadcast ended, while its viewers otherwise resume after 4 to 5 s.
ffmpeg 5.1 catches up at once, and was unaffected. In B the disconnection would also destroy the queued part of the recording. The patch is not applied.

**A ping** is the only input that the edge could ask for: its reply would wait in B's queue. It is not sent, for two reasons.

- OBS reads and discards every message once it streams (`process_recv_data` in `rtmp-stream.c`), so A and B stay equal for it. ffmpeg answers, after up to ten packets (`rtmp_write`).
- Take execution C, which is B, except that the encoder has finished and closed its socket. Its end waits in the same queue, so the edge cannot tell C from B, and pings in both or in neither.
  A closed socket answers with a reset, which [destroys the queue](bugs/bug-rtmp-acknowledgement-resets-publisher.md). That loses the end of the recording, which nothing can replace, while the encoder reports success.

We measured C with ffmpeg 5.1: 8 s at 2 Mbit/s, a reader that pauses for 3 s and then takes 1.05 times the bitrate, and one ping after ffmpeg had exited with 0.

| Between ffmpeg and the reader | Bytes received without the ping | With it |
| --- | --- | --- |
| Nothing | 2,125,774 | 1,368,371 |
| nginx 1.22, `stream` module | 2,125,774 | 1,395,303 |
| HAProxy 2.6, TCP mode | 2,125,774 | 2,125,774 |

So a ping trades late pictures for lost recordings, and `deadline` counts from a frame's arrival, which B keeps.

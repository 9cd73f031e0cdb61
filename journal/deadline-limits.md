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

**What is minimized.** We assume that a link is symmetric at its shortest round trip, and that a delay which both directions have gained is not lost by one of them during a reboot.
Every other excess of the round trip is [charged to the frame](clock-offset.md#keeping-the-uncertainty).
The second assumption is a choice (`KnownIssueMakesNoFrameYoungerIfTheDelaysTradeDuringAReboot`). Without it, any reboot would charge a link that has ever become longer twice for that, until both sites restart together.
Either choice breaks a part. Let a link have grown from 20 to 220 ms in each direction, let its receiver reboot, which moves its clock by an unknown amount, and let a frame enter the link at the age of 100 ms:

| | Execution A | Execution B |
| --- | --- | --- |
| `f`, `r` after the reboot | 220 ms, 220 ms | 420 ms, 20 ms |
| The new `θ` | Any `t` | `t` − 200 ms |
| The frame's age | 320 ms: must be delivered | 520 ms: must be dropped |

Refusing would drop every such frame of A, on a healthy path and until both sites restart. B needs both delays to change by opposite amounts during the reboot, so we deliver.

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
If the outage loses segments instead of queueing them, a reset would prevent their retransmission. That part is a choice, not an impossibility: common FLV players do not reconnect, so every outage of
half a second would end their playback, which breaks `stall`. `flv_viewer_gets_late_frames` shows this case and stays an expected failure.

## Before the edge

The deadline starts at a frame's arrival at the edge. If the edge has stopped reading, its own pause delays that arrival, so it dates an RTMP publisher's backlog
by the decode times until the sender's queue [is seen to be empty](bugs/bug-rtmp-blackout-after-edge-pause.md).
That needs the backlog to be in the sender's socket. Let the edge pause for 4 s, and whole frames then arrive at 1.05 times real time:

| | Execution A | Execution B |
| --- | --- | --- |
| The publisher | `ffmpeg -re`, which stopped reading its file while it was blocked, and catches up by 5% | A live encoder behind a proxy or network queue that keeps the boundaries of its writes, with 5% of spare capacity |
| A frame 20 s later | Has waited nowhere: must be delivered | Has waited 3 s because of the pause: must be dropped |

The bytes, the segment boundaries and the arrival times are equal. We deliver, since the frame is timely by its arrival in both (`KnownIssueDatesSlowBacklogThatArrivesInWholeFrames`).
From 10% of spare capacity on, the edge assumes B.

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

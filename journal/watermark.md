# The watermark, overdue frames and gaps of unknown length

**Problem.** A gap needed a later packet. With the relays short of CPU, viewers got neither a frame nor a gap for up to 11 s.
Where no node knew how many frames were lost, two estimators invented numbers (the frame rate at a session's end, one frame per
millisecond at a late join), and the player showed 11,812 lost frames for about 850. The checker accepted both, because it never
looked at a gap's time or at numbers past a session's end. [unreported-gaps.md](unreported-gaps.md) tells how the notices and the
estimators accumulated.

## Design

A timer at the edge cannot tell a failed path from a silent publisher, so the ingest node must prove silence. One watermark
does that, and also carries what the skip, shed, end and expiry notices did.

| Question | Options | Choice |
| --- | --- | --- |
| What does the timer report? | An open gap from the next sequence number; a state | A state. The next number may never be sent, and the outage may prove to have cost nothing. Exact gaps follow when the session continues, so the count stays exact. |
| Where is the timer? | The orderer; the worker; the client | The worker, because the core and its queue are what lags under load, and RTMP viewers have no client. The libraries keep the deadline too: a stalled or refusing edge says nothing. `idle` suspends their timer, so viewers get no heartbeat. |
| Who ends a session with an unknown gap? | The orderer, as with the estimate; the subscription | The subscription. Only its cursor knows what a resumed viewer lacks, which closes both cases that were documented as unreported. |
| When is the first watermark sent? | After a fixed 100 ms; a fixed 250 ms; the last frame interval plus 100 ms, at most 250 ms | The third. 100 ms would double the packets of the 250,000 streams at 5 fps of the scale scenario. With 250 ms, a path of 175 ms leaves no time for a second watermark. |
| How often while idle? | Every 500 ms, with a longer timeout; every 100 ms | 100 ms. With a longer timeout, a publisher that resumes during an outage is reported late. Ten small packets per second are under a third of a live stream's frames. |
| Wire format | A new body type; the gap notice with trailing fields | The notice, whose released parser ignores trailing bytes. |

These were decided by reasoning; only the chosen options were built.

The core can be wrong about silence: frames may wait for a lease, or in the socket of a worker that gets no CPU. Both suppress
`idle`. The simulator checks every watermark against the send times.

The frame rate estimate survives only as the time to wait behind a hole. Interpolating from the last watermark instead would
give up early after a pause that is too short for one, and at ingest nodes of the last release, which send none.

A released edge still sends estimates during an upgrade, so gaps now carry `is_exact`, and the C++ library treats a failover gap
without it as one of unknown length.

## Results

One machine, shared with builds (load average 20 to 58 on 32 cores). The released binary's histories were judged by the new checker.

| Run | Release | Now |
| --- | --- | --- |
| 4 relays and two busy loops on one core, 250 streams, 1,500 viewers: frames without a timely report, of 1.06 million | 192,721 | 0 |
| The same: on time; relay CPU that they obtained | 60%; 15.1 s | 53%; 13.8 s |
| A pause, a partition, a publisher switch and a site loss, 48 viewers: gaps that name unsent frames | 41 | 0 |
| `edge-pause`: the same | 105 | 0 |
| Relay CPU, 500 streams at 30 fps, three runs | 8.9, 9.7, 9.5 s | 10.6, 8.7, 8.6 s |
| Relay CPU, 2,500 streams at 5 fps and 16 kbit/s, three runs | 6.7, 7.6, 7.2 s | 7.6, 8.1, 8.3 s |

The two binaries differ in other changes too. In a profile of the last workload, the watermark and flow timers take 2.6% of the
relays' samples, and no watermark is sent after a session's first frames.

After SIGSTOP of the ingest node, `zephyr watch` reported overdue frames within 456 to 478 ms (nine reports, at 5 to 175 ms from it).
In 48 s of a silent publisher, a viewer on a clean path saw no `overdue`. Behind one and two links of 85 to 90 ms and 5% loss,
viewers saw it once and twice, for 4 to 100 ms; none counted as a loss. Parity protects only media, so a lost watermark relies on
the next ones.

**A wrong guess.** The workers' progress times were written in every iteration, and reading them cost the core 0.4% of all samples.
They now change every 10 ms.

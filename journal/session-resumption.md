# Failover of a loaded site

Target: a site with 1,200 phones for each worker dies or hangs, every promise holds, and the longest stall is 600 ms, or 1 s behind `4g`.
[failure-limits.md](failure-limits.md#where-a-failovers-time-goes) has the latest runs, and where their time goes.

## Problem

With one worker and 1,200 viewers on a busy machine, a kill stalled viewers for 3.2 s. The next edge declined 4,305 handshakes, and refused 485
viewers at a limit of 714. Each client opened TCP and QUIC at once, and only then subscribed.

## Options

| Option | Verdict |
| --- | --- |
| TLS 0-RTT in ngtcp2 and GnuTLS | Not built: it keeps a key exchange and the QUIC state, which we estimated far above 100 us. |
| A standby connection for each client | Not built: it doubles the handshakes and sessions, and saves no round trip over a resumed probe. |
| Media in the first reply, to an address that the ticket names | Not built: it needs a replay register and an expiry, for one round trip. |
| **A stateless ticket, the subscription in the first datagram, media after the client's confirmation** | Chosen. It has no forward secrecy. |
| A second subscription at the first suspicion | Not built: each radio stall would double the downlink's load as it ends. |
| `PrepareStream`, once another edge has answered | Built, and [replaced](#the-hang). A radio stall causes none. |

## Results

`benchmarks/edge_failover.py`, on a 32-core AMD EPYC VM that ran nothing else, 8cd47e06 and bfdfb271 in turn, seeds 1 to 3.
The load generator was late in the three kills and the third hang of 8cd47e06, which inflates those figures.

| Case | Longest stall before, ms | After, ms | Broken promises after |
| --- | --- | --- | --- |
| Kill | 2,905; 1,347; 1,197 | 715; 682; 776 | `deadline`; none; none |
| Hang | 1,280; 1,278; 1,431 | 1,273; 1,186; 952 | `deadline` in all, `stall` in the first two |
| Hang, 40 viewers behind `4g` | Not run | 1,545; 1,394; 1,386 | Both, in all |

`session_cost` in the same runs: a new session takes 654 to 770 us, a resumed one 74 to 79 us. In a profile of both, the kernel had 31%, and
nettle with GMP 23%. A profile of new sessions alone gave the kernel 30%, and nettle with GMP 25%, which covers the signature and two X25519 operations.
Even without all three a session would take 490 to 580 us, against a target of 500, so signing through OpenSSL was not built.

## The hang

**`deadline` was never a wrong answer.** In 14 runs on a machine that ran nothing else, no frame was late or unreported. Every violation is the rule of 99%, which a stall of about 640 ms
breaks in a view of this length. On saturated cores three reports were 10 to 45 ms late, while the load generator's thread was 442 ms late.

| Cause, from the violations' timelines | Change |
| --- | --- |
| The next edge delivered nothing, and could refuse nobody, until the silence timeout. | The viewer subscribes there once it has answered, and closes that subscription if its own edge delivers the next frame in time. `PrepareStream` is deleted. Alone it gained nothing with 200 viewers, where every stream is cold at the next edge. |
| The ingest node sent only frames with 100 ms to spare, so each resumed viewer lost one or two that could have arrived. | 25 ms. That had been [rejected](bugs/bug-edge-pause-misses-deadline.md) for the sake of new viewers, but the edge judges their first keyframe by itself. With 200 viewers, 99.25% instead of 98.77% were on time, together with the other two changes, in one run on a busy machine. |
| The oldest frame of a resumed viewer's backlog was too late for its downlink, which withheld all video up to the next keyframe. | That frame is a gap like an expired one. `slow_viewer` gaps fell from 174-877 per run to 0. The frames after it still wait for a keyframe to be decodable. |

8e2876e6 and 22565f4a in turn, on a 32-core AMD EPYC VM that ran nothing else; the host delayed seed 3 of the former.

| Case and seeds | Longest stall before, ms | After, ms | Decodable before; after | Broken before | Broken after |
| --- | --- | --- | --- | --- | --- |
| Hang; 1, 2, 3 | 1,128; 1,038; 1,276 | 763; 766; 1,032 | 96.8-97.0%; 97.5-98.6% | Both, in all | None; none; both, once each |
| Hang with `4g`; 1, 3 | 1,139; 1,304 | 840; 1,070 | 96.6-97.1%; 98.2-98.4% | Both, in all | None; `stall`, once |
| Kill; 1, 2 | 708; 702 | **821; 792** | 99.4%; 98.9-99.4% | None | None; `deadline`, once |

**A kill got worse**, presumably since the longer backlog adds to the burst at the next edge. That burst is the limit in all cases: the longest stalls waited for 420 to 770 ms
between their subscription and its first frame, against about 260 ms on an idle edge. In every run, 200 to 1,700 viewers were also sent on to a third, cold edge, from 300 ms after the fault.
The steps of a few hundred per 100 ms fit the eviction, which takes the queue of the sessions' setup for an overload; the runs did not record its counter. A saturated worker also counted as full, and discarded resumptions that had waited for 50 ms.
A worker whose viewers have just grown by a tenth now does neither. **The benchmark has not run with that change.** With 900 viewers and one worker on four saturated cores, where eviction is off anyway, alternating runs were inconclusive:

| Seeds 1 to 3 | Discarded datagrams | On time | Longest stall, ms |
| --- | --- | --- | --- |
| Before | 2,529; 752; 2,114 | 94.8%; 95.9%; 97.2% | 1,804; 1,487; 1,325 |
| After | 0; 0; 7,463 | 98.0%; 98.6%; 94.0% | 1,742; 1,128; 2,060 |

Wrong guesses were the emulator's tunnels and the size of the probes. Not built:

- Decode-only frames within a session. They would restore the picture after a short loss without a keyframe, also after a stall of the edge's network, but change the protocol's contract. They were [built later](catch-up.md).
- Spreading a failed site's viewers over several neighbors, which would divide the burst.
- Taking a stream from the next edge's own transit, which saves the round trip to the publisher if that edge is the failed one's hub.

## Steps

Single runs on a busy machine; few gains are isolated.

| Change | Effect |
| --- | --- |
| Resumption alone; one worker, clients that shared their health and ticket | Kill: 3,220 to 430 ms. The machine was also quieter, and early subscriptions bypassed the viewer limit. |
| A client's socket no longer allocates 112 KB | Hang: 1,732 to 770 ms. Page faults had made the load generator late, and its further probes then exhausted its descriptors. |
| No second round trip of waiting after a prompt probe | `distant_client_failover_stalls`: 1.15-1.28 s to 1.08 s |
| 12 KB of padding with the claim | 0.97, 1.00, 0.97 s |
| Suspicion at missing heartbeats, and a second window of padding | 0.93, 0.90, 0.93 s |
| The next session starts with the measured downlink, together with resumption | `drain_stalls_slow_quic_viewer`: 0.46 s, one run |
| A burst of probes after heavy loss | `rate_limited_udp_stalls_viewer`: 300 of 300 frames, one run. A limit of bytes is not detected. |
| `PrepareStream` and the earlier verdict | `edge_pause_misses_deadline` passed three of three runs. |

## With the write interval, and no eviction during the burst

`baa362be` against `e2bef834`, alternating on a quiet machine of 32 cores. The gain is that of all changes between them.

| Case, seed | Longest stall, ms | Decodable, % | Promises that `e2bef834` broke |
| --- | --- | --- | --- |
| Hang, 1 | 1,280; 761 | 96.9; 98.9 | None |
| Hang, 2 | 1,424; 684 | 96.7; 99.1 | `deadline`; the report was not kept |
| Hang, 3 | 1,304; 651 | 96.5; 98.4 | None |
| Kill, 3 | 744; 498 | 98.9; 99.7 | None |

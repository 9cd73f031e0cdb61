# Failover of a loaded site

Target: a site with 1,200 phones for each worker dies or hangs, every promise holds, and the longest stall is 600 ms, or 1 s behind `4g`.
**Missed.** A killed site now keeps `stall`; a hung one does not. Resumed sessions meet their 10,000 per second and core; new ones miss their 2,000.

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
| **`PrepareStream`, once another edge has answered** | Chosen. A radio stall causes none. |

## Results

`benchmarks/edge_failover.py`, on a 32-core AMD EPYC VM that ran nothing else, 8cd47e06 and bfdfb271 in turn, seeds 1 to 3.
The load generator was late in the three kills and the third hang of 8cd47e06, which inflates those figures.

| Case | Longest stall before, ms | After, ms | Broken promises after |
| --- | --- | --- | --- |
| Kill | 2,905; 1,347; 1,197 | 715; 682; 776 | `deadline`; none; none |
| Hang | 1,280; 1,278; 1,431 | 1,273; 1,186; 952 | `deadline` in all, `stall` in the first two |
| Hang, 40 viewers behind `4g` | Not run | 1,545; 1,394; 1,386 | Both, in all |

`session_cost` in the same runs: a new session takes 654 to 770 us, a resumed one 74 to 79 us. In a profile of both, the kernel had 31%, and
nettle with GMP 23%. Signing through OpenSSL is untried.

**The cause of the hang's miss is not established.** On another machine a hang of a shorter scenario stalled for 732 and 770 ms. There the longest stall was a viewer
whom the first neighbor refused, and most lost about one frame. Unlike a kill, a hang leaves every client with an open TCP tunnel and probes of 850 bytes.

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

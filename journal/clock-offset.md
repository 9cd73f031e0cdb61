# A clock offset that errs toward older

## Problem

In the [1,000-node runs](thousand-nodes.md) 15 frames were delivered up to 551 ms old, just after a machine's
network had stalled. Each followed a gap, so the orderer had released it at an apparent age of 460 ms.
Fourteen were 537 to 551 ms old, all at one site and within 160 ms: a steady error of about 80 ms. The
testbed's clocks were within 15 ms. The two frames of 500 and 501 ms in the run before are ambiguous: that
run's bound was 32 ms.

The estimator took the middle of the round trip, and so half of any one-way queue, for clock offset. That a
channel opened during the queue in that run is an inference; the relays' state is gone. Tests of one channel
showed this and four more ways to make a frame look younger:

| Case, with a forward queue of 200 ms in the first three | Younger by, before | After |
| --- | --- | --- |
| A session starts | 100 ms | under 2 ms |
| The queue lasts 200 s; the offset crept to the middle at the drift limit | 15 to 101 ms, by the drift's sign | under 2 ms |
| A monotonic clock jumps, which reset the estimator | 100 ms | under 2 ms |
| A wall clock step of 130 ms falsifies one kernel timestamp | 65 ms | under 2 ms |
| A datagram waits 10 minutes for a paused process; its 24-bit deadline wrapped | 18 minutes | under 2 ms |

The client libraries already judge deadlines by a hard upper bound. From reading, one case remains there: a
browser's clock can stop in system sleep, and frames buffered before it look fresh until the next pong.

## Options

| Option | Verdict |
| --- | --- |
| A hard bound, as in the clients | Not built. Each hop would add its reverse delay, so no path over 237 ms would work. |
| Bound the error by a configured delay | Relays are given none. |
| Bound it by the advertised base delay | Not built. That follows a queue within 2 s, and a booting node has no advertisement. |
| Carry no media until a channel has settled | Not built. A standing queue looks settled. |
| Always use the outgoing sample minus the lowest delay ever seen | Not built. After a link moves to a longer route, its frames would look older by the difference. |
| That bound, but the middle while both directions have changed alike | Chosen; [links.md](../docs/internals/links.md#time) has the rules. |

Three details:

- A node that restarts knows nothing, so the neighbor's hello carries the base delay. It uses the header's
  sequence field, which was 0, is authenticated, and is ignored by earlier versions.
- The advertised delay uses the opposite bound. Otherwise routing would see a fast link whose receiver
  drops the frames as too old.
- The base delay is forgotten after 5 to 10 minutes. That limits the cost of a value that is too low, and
  also how long a one-way delay is told from a constant asymmetry.

## Results

| Test | Before | After |
| --- | --- | --- |
| Real relays: a transit node restarts while its link takes 300 ms one way and 20 ms back; later the link drops 120 ms of packets. Seeds 1 to 3 | 70 to 77 violations, frames up to 601 ms old | none; 443 ms |
| Fault campaign with a new fault, a one-way queue at a node | 3 of 300 seeds broke `deadline` | 0 of 2,300 |

The campaign had met this error [before](fault-campaign.md), and we had exempted it as impossible to fix. That
is true only if both ends have no history, so only that case is exempt now.

The price: a session that starts while the reverse direction has a queue of 200 ms makes frames look 200 ms
older, not 100, until the queue drains. One that starts within 30 s of a lasting rise of both directions'
delays counts that rise twice for up to 10 minutes.

## Keeping the uncertainty

The estimator had both bounds, but forgot why they differed: after 5 to 10 minutes it took any round trip for symmetric. A queue that began during a reboot then
[hid half its length](bugs/bug-long-one-way-queue-hides-age.md). Looking for the same kind of error, we found four more.

| Case, each with a one-way excess of 200 ms | Younger by, before | After | Change |
| --- | --- | --- | --- |
| The queue begins during a reboot | 100 ms | under 4 ms | The base delay rises only by what the bounds have shown in both directions. |
| It grows by 0.4 ms per second, like drift | 100 ms | under 10 ms | A bound follows a slow change only if its own direction shows it. |
| Both delays rise for 12 minutes, and one falls again | 100 ms | under 10 ms | The base delay can fall to its lowest value, by the measured asymmetry. |
| The same, with a restart before the fall | 100 ms | under 10 ms | Hellos carry that lowest value, in 4 bytes. |
| The same, with a fall of 0.4 ms per second | 100 ms | under 10 ms | The base delay falls by all of a slow fall. |

Each later row was measured with the earlier changes in place. Taking the proven delay from the existing window of 15 to 30 s froze 5.5 ms of the bounds' creep into it, so it uses the minima of the last second.

A random test of 480 delay steps with drift and reboots then had 9 errors of 19 to 41 ms, from a wrong belief about which direction is slower. Dropping an inherited asymmetry once the round trip
has changed left 6. Comparing the asymmetry with the delay that nothing has attributed left 4, which we wrongly blamed on falls during a reboot. A trace showed that a session which starts with
an unattributed excess keeps that error in every later asymmetry. The estimator now carries it as `asymmetry_uncertainty_`, and 1,600 steps had no error of 10 ms or more.
These steps excluded a fall during a reboot, which was [fixed later](bugs/bug-delays-trade-during-reboot.md).

`scenarios/long-haul.toml` (seed 1, one run each) had every frame on time before and after, with `latency_ms.p99` of 214 before and 220 after, on a busy machine and with other changes in between. `zephyr simulate` passed 40 seeds before and 100 after.
Neither lasts the 5 minutes after which the base delay could rise, so they show only that nothing else changed.

The price: if a link moves to a longer route while a host reboots, its frames look older by the difference until the round trip falls or both sites restart.
`RecoversFromWrongKnownBaseDelay` demanded the opposite for the same samples as the queue, so only one of the two tests could pass; a wrong answer is worse than less time for repairs.
The error stays below the round trip, so [no path of up to 350 ms expires a frame](deadline-limits.md#clock-offset) because of it.

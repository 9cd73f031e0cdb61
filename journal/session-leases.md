# How long a lease lasts

## Problem

A takeover from a dead edge waits for the old lease: 1.05 times the round trip plus a margin. With
the design's 500 ms margin, `site-loss.toml` had an edge failover stall of 822 ms against a limit of
1,000. Streams at 5 fps add up to two frame intervals, and reached 1,313 ms.

The margin was long because a lapse was expensive: the edge dropped every frame that arrived without
a lease, also from the recording.

## Hold instead of drop

A lease that is valid *now* proves that no higher session has been accepted yet. That covers every
frame that arrived earlier, so frames can wait out a lapse and be admitted when the same epoch
resumes. They are flushed by the publisher's next frame, which needs no timer and no list of waiting
publishers.

Own gain, in the simulator with two of three registrars paused for 450 ms and 12 streams: 96 frames
dropped before, none after. The fault campaign's exclusivity check still passes.

## The margin

The first 12 s of `site-loss.toml` with `sin` killed at 9 s, seeds 1 to 3, the three values in turn,
on a busy machine. Every promise held in each run.

| `session.lease_margin_ms` | `reconnect_ms.p50` | `edge_failover_stall_ms` | Missed frames |
| --- | --- | --- | --- |
| 500 | 636, 632, 664 | 762, 602, 667 | 41, 8, 104 |
| **300** | 454, 423, 409 | 641, 588, 588 | 44, 8, 96 |
| 200 | 347, 334, 364 | 540, 492, 586 | 40, 7, 99 |

Reconnects gain the full 210 ms. The worst stall gains less than expected, 14 to 121 ms. At 200 ms a
single lost heartbeat uses up the margin, so lapses would be routine on a lossy path; 300 ms survives
one loss and a local repair. The margin is the edge's request, so nodes may differ.

## What it broke

The long lease had been hiding a slow failover of the directory's root. With 300 ms, a session was
accepted before it could learn its destinations; see
[takeover-destinations.md](takeover-destinations.md).

## A site that stops receiving

The audit saw a stall of 1.04 s: a publisher's site stopped receiving but still sent, and the next claim took 0.87 s.
Such a site declares its links down one by one, sees ever longer paths to the registrars, and asks for ever longer
leases. It never gets the renewals, but the takeover waits for them. The request is now limited to its value at
the latest renewal.

Simulated on the topology of `publisher-switch.toml`, with the incoming links of each of 11 sites cut 300 or 430 ms before
a claim (66 cases): no claim got slower, and 21 got faster, by up to 380 ms. With the old edge in the home region, the slowest
took 375 ms instead of 740.

## A path that grows

When a publisher's link failed and its path grew from 5 to 400 ms, viewers stalled for 1.2 s (`lease_lapses_on_longer_path`). The heartbeats over the long path asked for the short lease, so their renewals arrived expired, and the
limit above cost a third one-way delay. The registrar can see the growth at once: a heartbeat arrives later than its send time and the fastest recent heartbeat predict. It now adds twice that delay to the lease, less the margin that is left.

That would slow the takeover from a site that stops receiving, but the same fastest heartbeat also bounds the edge's clock. The registrar therefore waits from when the heartbeat could have arrived, not from when it did, and a takeover is no slower for
a growth of up to 200 ms. Copies that took the second path extend nothing. This replaced the renewal that a registrar sent when its link state showed a longer path.

With real relays, the stall fell from 1.2 s (three runs) to 0.64 s (one run), and the viewer at the publisher's site lost 19 frames instead of 86.

A first version measured the delay with the allowance for clock rates. The extension then shrank by 10% of the elapsed time, and the lease lapsed again in each heartbeat interval.

## An edge that looks dead

We did not build skipping the wait for such an edge. Link state cannot tell dead from cut off,
and a cut-off edge still has local viewers.

## A client that has left its old session

At 100 nodes a takeover after a hub's death stalled viewers for up to 1.06 s. The vote waits 1.05 times the old lease from the last heartbeat's arrival, so a takeover takes
2.05 round trips to the quorum plus 315 ms, which is 800 ms at 235 ms.

| Option | Verdict |
| --- | --- |
| A margin of 200 ms | Gains 105 ms, and makes lapses routine. |
| The same with heartbeats every 50 ms | Doubles the busiest node's messages. |
| Count the lease from the heartbeat's send time | Needs a lower bound of the one-way delay, which only the sites' coordinates give. A typing error would break safety. |
| Deliver the new session's frames before its acceptance | Two sessions would be visible at once. |
| **The client states that it has closed its earlier attempts** | Chosen. The lease only keeps the old edge from admitting frames that are sent later, and this client sends none. |

The statement covers only the claimant's own ticket. A false one lets a publisher overlap itself, and nobody else: the revocation still blocks stops and other tickets.
A handover that keeps sending to its old edge does not make it. A registrar of 0.3.1 ignores it and waits.

By itself, in the scripted cluster with a round trip of 20 ms, the takeover from an isolated edge takes under 40 ms instead of a lease of over 300. On relays it was measured only together with
[other changes](hundred-machines.md#all-runs-of-this-series): at 12 nodes, the longest stall after the hub's death fell from 932 to 429 ms, one run each.

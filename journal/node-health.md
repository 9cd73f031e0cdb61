# One decision on a node's health

## Problem

`SiteAdvertiser` had 583 lines, in which twelve predicates with three timers decided whether a node keeps its clients, is excluded, or floods. The selector of slow nodes
wrote loss, flapping and a long path into a copy of `lag_percent`. Two hysteresis stages followed each other: a stalled host first had to be found slow, and then had to stay so for
2 s. At 100 nodes its viewers waited for over 1 s meanwhile. A site of one node never moved them, since it has no node to compare with.

## Design

| Part | Job |
| --- | --- |
| `ChannelTable` | Turns channel reports into observations |
| `assess_node` | Pure: observations to a fault and a confirmation period for each of four capabilities |
| `NodeCapabilities` | The only timers of that decision |
| `assess_impairments` | Pure: the advertiser's measure of each node, from lag, loss and outages |
| `OriginationSchedule` | The flooding budgets |

The conditions themselves remain, since each has a simulator test that needs it. Only the stalled host lost its confirmation period: the site's verdict already takes several stalls.

## Repeated stalls

| Option | Verdict |
| --- | --- |
| A node moves its clients by its own lag alone | Not built: on a slow site or a shared host, all nodes would withdraw. |
| A viewer moves after 400 ms of gaps | Not built: its own downlink or the publisher may be the cause, and then every viewer of the stream moves. |
| **A silence that another edge's reply has attributed to the edge counts toward the next timeout for 1 s** | Chosen. The probe is the comparison that a single node lacks, and it needs no new timeout. |

The only node of a site stopped for 100 to 240 ms at a time, with 30 to 200 ms between, for 7 s. It had 240 phones, 170 ms from their publishers. Seeds 1 to 3, alternating on a busy machine:

| Version | Longest stall, ms | Stalls over 1 s | Decodable | `deadline` broke |
| --- | --- | --- | --- | --- |
| Before | 4,007; 779; 2,901 | 135; 0; 10 | 82.5%; 87.3%; 96.9% | In all |
| Silences add up, with the [standby subscription](session-resumption.md#the-hang) | 599; 799; 497 | 0 | 98.0%; 95.1%; 98.0% | With seed 2 |

The first change alone took seed 1 from 3,320 to 580 ms, in one run each.

A node that stops for 130 of every 250 ms tells its clients to move after 1.0 to 1.3 s in the simulator, without the further 2 s. A lag that crosses 10% is reported and judged at once, not at the next update.

With three nodes, the same fault stalled viewers for 444 ms before any change, so it does not show the gain of the shorter confirmation. A client does not notice stalls of under about 150 ms.

## Not solved

A node that stops receiving can still flood an advertisement that excludes a healthy one, whose clients then move needlessly. Adding the round trip of its shortest link to the
exclusion's confirmation period changed neither known case, and was dropped.

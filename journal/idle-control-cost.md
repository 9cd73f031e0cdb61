# Idle control cost

Target: an idle node uses under 2% of a core, and link state takes under 1 Mbit/s per link, with 90
sites and 1,000 nodes.

## Problem

The simulator gave 0.3% per node for 90 single-node sites, which suggested that there was nothing to
do. That was wrong twice: real sites have many nodes, and the simulator has no kernel. Real relays
(`steady.toml`'s 12 sites with 11 nodes each, `zephyr up`, run time from `/proc/PID/task/*/schedstat`
over 6 s) used **4.9%** each. `perf` put 47% of that in system calls, and no protocol function above
3%. A node had about 22 channels, each probed 20 times per second on its own timer. One loop iteration
cost about 130 us on this virtual machine, with cold caches and two context switches, whatever it did.
The number to lower was therefore iterations, not work per iteration.

## Options

| Option | Verdict |
| --- | --- |
| Leave the socket unread for 10 ms when idle | Not built. It delays the first claim or watch at every idle hop, and the sends alone cost 0.75%. |
| Steer probes to a second, unpolled socket | Not built. Acknowledgements and probes are the same datagram. |
| Always probe the spare channels slowly | Not built. A link is down only when all its channels are, so every failure would be flooded later. |
| Probe slowly only between two nodes that route nothing | Chosen. A busy node detects failures as fast as before, also on the channels that it does not use. |

Each report carries two flags: the sender is dormant, and its next report may be late. The failure
detector trusts only the second one. With a single flag, a node that wakes up would find its
neighbors' reports overdue and send each of them probes every 3 ms for a round trip.

Three smaller changes went in at the same time: periodic timers expire at multiples of their interval
and so share a wake-up; the batch pause is skipped when the previous iteration was long ago (19% of
the profile); and an unchanged node report is not sent. They were not timed one by one.

| Alternating runs, load average about 50 | Mean CPU per relay | Busiest relay |
| --- | --- | --- |
| Before | 5.22, 4.68, 5.47% | 5.9 to 7.4% |
| After | 1.90, 2.07, 2.17% | 2.4 to 3.1% |

That is at the target, not clearly under it, and nodes with more channels cost more.

The price: in a completely idle part of the network a dead node is noticed after up to 0.7 s instead
of 0.3 s. The interval was first 250 ms. It became 400 ms when the 1,000-node scenario turned out to
have hubs of up to 47 nodes and a mean of 43 channels per node, before [range ownership](stream-ownership.md).

## Large sites

A node in a site of 100 still used 3.7 to 4.1%, for 99 in-site channels. Only the advertiser acts on a
node's failure, so the channels between other live nodes now report every 8 s, also on busy nodes. One
that carries data notices a failure by its acknowledgements, and a new advertiser probes all nodes at once.

| Step; one run each, on a machine whose load varied | Core thread, site of 100 | Twelve sites of 11 on average |
| --- | --- | --- |
| Before | 5.4% | 1.8% |
| Standby at 2.4 s; unchanged node reports at a rate independent of the site's size | 2.3% | 1.7% |
| Standby at 8 s | 1.5% | 1.5% |
| Measurements are read only from channels that ran | 1.2% | 1.4% |

The first standby channels went from `up` to `down` without being suspect, because their last progress
was always over 200 ms old. Silence now counts from shortly before the first unanswered request.

With the idle SRT receiver gone as well (0.4%), three alternating runs gave 1.0 to 1.1% for the whole
process in both layouts, against 3.7 to 4.1% and 1.9 to 2.1%. The busiest relay of the 100-node site
still took 3.6 to 3.8%.

It was the advertiser, with 355 wake-ups per second: each node sent its reports at multiples of 400 ms on its
own clock. They now use the advertiser's clock, which the channel knows, so they arrive together; that left 91
wake-ups. The nodes of a small site that is linked to a large one had the same problem (2.3 to 2.6%), and get the same
treatment. Three alternating runs on a busier machine gave 1.8 to 1.9% for the busiest relay, against 4.2 to 4.6%.
The mean stayed at 1.2%. Probing less often was not tried: it would delay the detection of a failure.

## Link state

Every advertisement crosses every link, and one of 11 nodes and 5 links has about 450 bytes. With the
first rule, any change after 100 ms, 90 busy sites could flood 3.2 Mbit/s per link. Edge load made
that likely: it was rounded to steps of 10 points, so each node near a step toggled.

Changes now have three classes. Failures go at once. Changes that can move a stream have a burst of
20 at 100 ms, which one mass reroute needs, and then a sustained interval that grows with the number of
sites. The rest waits 100 ms times the number of sites. The sustained total is 167 advertisements per
second, 0.6 Mbit/s, by construction. Edge load has a hysteresis instead of steps.

Applying an advertisement looked up all 462 directed links in nested maps, which was the top entry
(11.5%) of the 990-node start-up profile. The graph now copies only the changed site's links.

In the simulator all 1,000 nodes are healthy 3 s after a simultaneous boot; 2 s of that is the
registrars' silence. The first second is the worst case for link state, 20 Mbit/s on the largest link,
because every channel that comes up exchanges a digest. We left that: it ends within the second.

## The regression against the release

Networks of many mostly idle relays needed about 15% more CPU than with the release. Runs one after another varied by more than that
on the shared machine, so the binaries ran at the same time on the same 12 cores: the network of `pause_recovery.py` with 48 relays,
12 publishers, 48 viewers and no pause; run time from `schedstat` over 4 s.

| Cores for all relays, per round | Release | Before | After |
| --- | --- | --- | --- |
| 16 shards, the default on 32 cores | 2.05, 2.06, 2.11 | 2.42, 2.39, 2.50 | 2.42, 2.35, 2.46 |
| One shard | 1.98, 1.97 | 2.25, 2.25 | 2.20, 2.16 |

The excess was 18% with 16 shards and 14% with one, so the shard count explains about a quarter. With one shard, after the changes below,
context switches (27,000 against 26,400 per second) and the control thread's kernel samples (7,754 against 7,712) equal the release's, and
its samples in our own code are 15% higher. Wake-ups, scheduler statistics and the storage thread (0.006 cores for 60 relays, 0.095 in
a sample after the pause) are therefore not the cause in the steady state.

No function explains it. Dozens of small ones each add 0.3 to 1% of the thread's samples, among them `LaneCoordinator::handle_report`,
`find_degraded_capacity_bps` with its lookup of the advertisement, `ShardOutbox::flush_messages`, `publish_routes` and the runners' mutexes.
Even trivial getters rank high, which suggests cache misses after each wake-up; we did not count those. The split into control part
and shards spreads an iteration over more objects, with one shard too.

Three changes went in, timed together. They gain 0.3 to 1.8% with 16 shards and 2 to 4% with one, and leave the simulator's trace hash unchanged.

- `LaneTable` skips the lanes that had no input and are not due.
- `ShardRunner` caches its shard's next wake-up. We expected it to remove most of the cost of 16 shards, and it did not.
- The degradation of a link is not looked up for in-site lanes.

**The regression remains**, at 16% with 16 shards and 10% with one. With the full traffic of `pause_recovery.py` on 6 nearly saturated cores, 16 shards showed
no gain, and the runs with 120 and 360 relays were not repeated. Not tried: creating shards and their sockets only when the load needs them,
and recomputing a lane's capacity less often than with every report.

# Forwarding on several threads

## Problem

A relay forwarded on one thread: 3.3 Gbit/s on veth on any machine. `trunk.toml` was 2% decodable with most
cores idle. Six separate relays side by side kept their speed per core, so the kernel was not the limit.

## Decisions

| Question | Chosen | Alternatives, and why not |
| --- | --- | --- |
| What a thread owns | Shards own channels, and the egress of some streams | See "The two designs" |
| How many threads run | Shards are actors; the control thread runs all of them until it is 75% busy (see [thread-count.md](thread-count.md)) | A fixed thread for each shard (`backbone.dedicated_threads`) pays a wake-up per thread and batch, and wake-ups were already a quarter of the whole job's profile |
| How a datagram finds its shard | A socket per shard on one port, steered by a classic BPF program that reads the clear header | A connected socket per lane needs the peer's source port, which a proxy or NAT changes. A socket per *thread* has fewer system calls at light load, but a change of the thread count would reorder a lane's datagrams, which the sender takes for loss just when the load rises. Both were reasoned about, not built. |
| The lane in the header | Spare values of the first byte | A longer header changes every size constant of the link layer. A version bump would partition a network in mid-upgrade. |
| Key separation | Each lane derives its own secret | Adding the lane to the nonce, the tag and the key separately is three places to get wrong |
| Rekeying | The key is a function of the sequence number; an even hello nonce announces it | A new handshake takes the channel down for 1.5 round trips, which routing sees |
| Lane status on other threads | Replicas, updated by messages; the owner repairs a packet that was sent on stale status | Shared atomics would be fresher, but the simulator could not model their staleness |
| Decisions across channels | `LaneCoordinator` in the control part, from reports | Keeping a site's channels on one shard leaves the sibling comparisons local, but puts all in-site traffic on one thread |
| Replay budget | One for the node, behind a mutex | A budget per shard gives the one shard whose lane failed a fraction of what it had |
| Frames to the workers | Through the control thread, as pointers | Directly from the shard saves a hop, but the directory, reference frames and stream states all need the frames in order |

## The two designs

`benchmarks/hub_transit.py` with 8 threads on an otherwise idle 32-core Zen 3 VM; Gbit/s per core of the hub, in
three rounds of alternating runs. The loads are below saturation, so that the cost is that of forwarding.
The roofline is `minimal_forwarder` on the same kind of host: 3.77 per core, or 30 Gbit/s on 8.

| Design | 2 neighbors, 16 Gbit/s | 60 neighbors, 12 Gbit/s |
| --- | --- | --- |
| **Shards own channels**; a busy neighbor gets more lanes | 2.77, 2.69, 2.43 | 2.20, 2.32, 2.27 |
| Shards own streams, with 8 lanes to every neighbor (`experiments/stream-shards.patch`) | 2.92, 2.87, 2.65 | 1.47 with 3.9% lost, 1.82, 1.80 |
| Hybrid: a packet takes the next lane of its own shard if all 8 are active (`experiments/same-shard-lanes.patch`) | 2.98, 2.99, 3.08 | Not run: with one lane each it is the first design |

The host was contended in the last round of the first column and the first round of the second.

Owning streams saves the change of threads, which is worth 5 to 9% and 2 ms. With 60 neighbors it has 480 thin channels
in place of 60, and loses 20%. It also needs both ends to agree on the lane count. Channels won.

The hybrid gains 8 to 11% in the quiet rounds, but did not raise the highest rate: all four runs at 22 Gbit/s
collapsed, like those of the first design. It applies only above 4 Gbit/s to one neighbor, and it copies any imbalance
of the incoming lanes to the sending work and to the next node, where the stream hash evens it out. It was left out.

## Later changes

| Change | How it was found | Its own gain |
| --- | --- | --- |
| Lane 0 sends from a second socket, which is in no epoll set | With 32 neighbors, 13% of the profile was a spin lock, and 2% with 2. Most callers were `sock_wfree`: for each segment sent, the kernel calls the waiters of the socket, and epoll is always one. Further lanes had a socket of their own already. | 32 neighbors, 16 Gbit/s: from 2.55, 2.66, 2.68 to 2.73, 2.92, 2.79 per core |
| A stride of 37 shards between a neighbor's lanes, in place of 1 | In `trunk`, 8 consecutive sites with 4 lanes each used 11 of 16 shards, with up to 4 lanes on one | The hub's busiest thread at 6,000 streams: from 62% to 49%, one run each |

`ppoll` would avoid the first cost too, but registers with all 16 sockets at each wait of an idle node; it was not built.
The first version attached the filter to a lone socket, which the kernel refuses, so a relay with one shard did not start.

## Why runs collapsed

Runs at 12 to 20 Gbit/s lost most frames for seconds while no thread used a whole core.

| Suspect | Finding |
| --- | --- |
| Other processes | The cause on the shared machine: by `schedstat`, threads waited for a CPU 40 to 90% of the time. On the idle VM all 9 runs of the present design at 16 Gbit/s were clean. |
| One saturated thread | The cause on the idle VM. Each collapse that was traced began with the busiest thread at 89% or more. A stream is bound to its lanes, so the slowest of 8 virtual CPUs sets the limit. Their speed varies with the host: the same load took 5.8 to 6.6 cores. |
| Replays | An amplifier. Once a socket's backlog is 250 ms old, lanes become suspect, and the hub replays up to 250,000 packets per second on the other lanes. |
| First-touch page faults | They run at 0.3 GB/s per thread in a new VM, but a run collapsed alike after 48 GB had been touched. |
| veth rings | They dropped nothing until a collapse had begun. A queue for each CPU changed nothing at 22 or 30 Gbit/s. |
| Memory of the hub | A wrong guess: it has 260 MB at 23 Gbit/s. The testbed's peak of 1.6 GB is an egress relay's. |

These runs predate the single overload mechanism.

## Past capacity

With 26 to 30 Gbit/s offered, the hub delivered 4 to 15 with half-idle cores. We suspected replays and the lanes' pacing
shares. Scraping its metrics twice a second showed neither: at most 4,000 replays, and no lane queue over 21 ms. **The hub was shedding.** One
drop at a receive buffer made the old controller assume a delay of 475 ms; its level went to 1.3, which is every stream, and the input
was 0 for a second. An excess of 5% shed half of the streams, which took 7 s to return. The controller was
[replaced](overload-control.md); the current figures are in docs/performance.md.

What remains is a capacity that falls under a backlog. With 2 neighbors on a quiet host, successive 200 ms intervals carried 19.8, 17.4 and
16.0 Gbit/s at full utilization. So a short excess does not drain, and the controller measures the lower rate. We infer cold caches,
and did not confirm it.

Two runs of `trunk` and `trunk-failover` are not in the docs' table: their host withheld 9 and 13 of the 32 cores, and 6,400 and 5,600
streams were 23 and 45% decodable.

With 360 relays (`pause_recovery.py`) the Zen 3 machine saturated before the pause, at 0 to 3% on time, where the release had 100%. We suspected
the 16 shards of each relay, but one shard collapsed alike. With 240 relays both versions took 20 cores, and one shard 18; in the first seconds, with
publishers only, the release took 12 and this version 16. [The profile](idle-control-cost.md#the-regression-against-the-release) shows no single cause.

Attempts to lower the cost, with 32 neighbors at 16 Gbit/s on Zen 3, in three alternating rounds. A payload is written on one
core and read on another, and the functions that wait for it have about 10% of the samples.

| Change | Gbit/s per core | Verdict |
| --- | --- | --- |
| None | 2.66, 2.61, 2.79 | |
| `prefetchw` for the packet's buffer | 2.75, 2.83, 2.67 | Within the noise |
| Non-temporal stores into it | 2.50, 2.65, 2.70 | Worse |
| No prefetch for it | 2.76, 2.74, 2.95 | 4% better, but 7% worse in two pairs on a busy Zen 5. Left. |
| No prefetch of the next symbol | 2.61, 2.60, 2.63 | Worse |
| That prefetch two symbols ahead, into L2 | 2.61, 2.82, 2.78 | Within the noise |
| Batches of 4 ms in place of 2 | 2.70, 2.93, 2.88 | 3 ms more delay, and a saturated thread has such batches anyway |
| Link-time optimization | 2.64, 2.57 against 2.72, 2.48 | Nothing |

**The bound.** On Zen 5 the kernel has 59% of the samples and the cipher 11%; on Zen 3 the cipher has 23%, because ipsec-mb 1.3 uses
VAES only with AVX-512. The busiest thread is 5 to 15% above the mean. So 22 Gbit/s needs about 3.1 per core
under a backlog, where a forwarder without state reaches 3.77 on Zen 3 without one. 30 is out of reach there.

## Ablations of the lanes' constants

Each was neutralized alone: in the unit tests, and in 10 seeds of 8 kinds of `scenario_variants.py`, three of them with 4 shards and
lanes of 4 Mbit/s. Figures are percentages of undecodable frames.

| Constant | Result | Verdict |
| --- | --- | --- |
| `min_retained_replay_interval`, and its exception `real_failure_duration` | Nothing; 400 campaign seeds pass. 360 real relays that saturated their machine did as badly with it as without. | Deleted: the replay budget bounds the copies |
| `max_unreported_rise` | Nothing at first, so we deleted it; on a later main, `BypassesOnlyTheNodeWhoseHostQueuesDatagrams` then failed | Restored |
| `backlog_drain_time` | `capacity3` 3.2 to 4.9, `herd` 0.41 to 0.71 | Kept |
| `lane_release_ratio` | `full` 1.5 to 2.0 | Kept |
| `close_linger`, `max_probe_backoff` | A unit test fails | Kept |
| `in_site_base_delay`, `max_round_trip_age` | Nothing, but no variant has a one-way queue at an in-site handshake, or a stale sample of a standby channel | Kept |
| Equal pacing rates for the lanes, in place of the overcommitted `CapacityShare` | `herd` 0.41 to 14, `full` 1.5 to 25 | Kept |

## What the guards found

- The campaign's new pause of the control part delivered frames up to 1.4 s old from its mailbox. The edge would
  have dropped them, but the backbone's contract is that none is late, so they now become gaps.
- Dropping frames at a full mailbox broke "each sequence number once". They become gaps too.
- One of 10,000 seeds delivered a frame 889 ms old. A channel took the link's known delay only when it was opened,
  so one that was opened at boot, and whose first handshake came later during a one-way queue, took half of the
  queue for a clock offset. Channels without a session now get the delay whenever a sibling measures it.
- Looking up a channel used to open it as a side effect. Without that, a packet that took a sibling channel never
  opened the one to the new owner; `ClosesTheChannelsThatANodeFailureOpened` caught it.
- Reports every 20 ms delayed the detection of a host with a queueing network by one 50 ms tick. A lane now also
  reports when its round trip has risen by 5 ms.
- The first draft of the end-to-end test paused a site that had viewers. One stream then lost 16 of 1,552 frames in
  the failover and missed 99%. The release loses the same 16 in that scenario (three runs each), so the test pauses
  a transit site instead.

# Where the time goes at full size

The main job is the [scale scenario](../docs/testing/scenarios.md#the-scale-scenario): 1,000 relays in 90 sites, 250,000 streams and a million viewers, through four events.
We had meant to try 1,000 relays only after 300 had passed, which [they had not](hundred-machines.md). We ran the full size anyway, to see where its time goes.

[The runs for release 0.5.0](scale-runs-0.5.0.md#where-the-time-goes) have the current table, of 300 relays with the final code. This entry's figures precede release 0.4.0.

**It runs, but does not keep every promise.** Two seeds were 99.67 and 99.91% on time, and 98.98 and 99.69% decodable. They kept `order` and `durability`, and broke `deadline`, `stall`
and the reconnect bound of `single_publisher`. No frame of a superseded session is among the listed violations.

To fit the machines' network, the streams ran at **8 kbit/s and 10 fps**, with up to 512 clients on a TCP connection. A cohort of 501 recorded streams and 2,000 viewers ran at 2 to 4 Mbit/s, with a QUIC connection each.
There were 196 machines for relays and 47 for clients: shared 8-core VMs, whose speed differed by a factor of 3, joined by a tunnel with one thread per machine. The build is `65ddbc8d`.

## The table

A cell with two figures has seed 1; seed 2. The limits follow from the scenario's link delays alone, with no loss, jitter or processing.

### Beside the limit

| Quantity | Measured: p50 | p99 | Limit: p50, p99 | How the limit is counted |
| --- | --- | --- | --- | --- |
| Frame latency, ms | 147; 148 | 317; 304 | 82, 186 | The shortest path of each delivered frame |
| Join of a stream that the site has, ms | 22; 21 | 462; 449 | 1 | A round trip to the edge, which holds the frames since the keyframe. These viewers ask for no fast start, so some wait for a keyframe. |
| Join of any other stream, ms | 415; 412 | 1,127; 1,142 | 152, 373 | A round trip between two random sites |
| A publisher's start, ms | 189; 198 | 484; 531 | 29, 149 | A round trip to the quorum of its region |
| A publisher's switch, until it is accepted, ms | 367; 368 | 785; 716 | 132, 343 | The same from a random site |
| Relay cores at the peak before the faults | 146; 130 | | 11 | 25 Gbit/s on channels and 4 of ingest at `minimal_forwarder`'s 4.7 per core; 25 to viewers at `minimal_edge`'s 5.7 |
| Relay CPU seconds per delivered Gbit | 11.5; 11.5 | | 0.9 | In that proportion. Twelve relays take 12.9. |

The latency is within twice its limit. The processor time is 12 times a limit that counts only bytes, which frames of 100 bytes cannot reach: the relays handled 18 million deliveries,
forwardings and ingests per second, at 7 to 8 µs each.

### Phases

Seconds from the phase's start. The clients of a ramp arrive throughout it, so its length is the limit.

| Phase | Who has finished | 50% | 90% | Last | Limit for the last |
| --- | --- | --- | --- | --- | --- |
| Boot | Relays with routes to all sites | 1.8; 2.0 | 1.8; 2.1 | 2.4; 3.1 | 0.5: a handshake on the longest link, and a flood |
| | Healthy relays | 3.3; 4.3 | 3.3; 4.3 | 4.1; 7.1 | |
| Ramp | 225,000 publishers, accepted | 10.2; 10.2 | 18.2; 18.3 | 20.5; 20.6 | 20.1 |
| | 675,000 viewers, with a picture | 10.1; 10.2 | 18.1; 18.1 | 21.4; 21.3 | 20.4 |
| Celebrity | The first 10,000 viewers, at all sites | 1.07; 1.08 | 1.81; 1.83 | 2.28; 2.40 | 2.0 |
| | The other 290,000 | 5.1; 5.2 | 9.1; 9.0 | 11.6; 10.3 | 10.0 |
| The trunk loses 15% | The 39,000 path changes of the next 6 s | 0.75; 0.75 | 2.5; 2.0 | | 0.2: a round trip of the trunk, and a flood to the sources |
| | Viewers that lost a frame (18,921; 1,848), resumed | 0.8; 0.7 | 2.4; 2.0 | 5.6; 2.7 | No loss |
| 5,000 publishers switch within 2 s | Publishers, accepted | 1.5; 1.5 | 3.4; 2.5 | 5.1; 4.3 | 2.4 |
| | Their 620,000 viewers, on the new session | 1.9; 1.7 | 2.6; 2.5 | 5.5; 4.7 | 2.6 |
| The hub dies | Relays that have removed it | 0.78; 0.77 | 0.80; 0.80 | 0.91; 1.39 | 0.11: a flood |
| | Its publishers, accepted elsewhere | 0.24; 0.27 | 0.51; 0.30 | 2.5; 1.7 | 0.02: the quorum of the next site |
| | Its viewers, resumed | 0.21; 0.25 | 0.79; 0.57 | 3.7; 2.5 | 0.4: a join |

The relays' figures come from their metrics, sampled every 250 ms, and the clients' from [`phases`](../docs/testing/report.md#phases). An event's rows include the clients that a slow machine interrupted
in the same seconds: seed 2 counts 6,206 publishers for the 5,000 switches. Path changes also go on without an event, so they have no last one.

### What the machines did

Mean cores of a machine's eight, in seed 2, from `/proc`, in windows that end at about the 90%. Seed 1 differs by under 0.25 in each cell.

| Phase, seconds of the run | Relays computing | Relays in the kernel | Sending: tunnel and other kernel work | Testbed | Waiting for disk | Stolen by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Boot, 3 s | 0.58 | 0.25 | 0.59 | 0.34 | 0.09 | 0.65 | 5.6 |
| Ramp, 20-40 | 0.49 | 0.21 | 0.96 | 0.21 | 0.01 | 0.65 | 5.5 |
| Celebrity, 45-57 | 0.50 | 0.20 | 1.04 | 0.20 | 0.01 | 0.67 | 5.4 |
| Trunk, 60-63 | 0.55 | 0.20 | 1.07 | 0.24 | 0.00 | 0.64 | 5.4 |
| Switches, 66-69 | 0.62 | 0.21 | 1.14 | 0.22 | 0.02 | 0.68 | 5.2 |
| Hub, 72-75 | 0.67 | 0.22 | 1.12 | 0.24 | 0.01 | 0.69 | 5.1 |
| A client machine, 57-82 | | | 1.33 | 1.10 | 0.00 | 0.70 | 4.9 |

The testbed's column includes the relays' metadata processes, which matter only at the boot. The relays' threads waited for a core for 0.04 to 0.07 cores per machine, and 0.14 at the boot.
The median relay used 15% of a core, and the busiest, a registrar, 54%. In a profile of run 5 no function had over 2.5% of the relays' time; the kernel had 32%, and encryption 2%.

**The machines mostly wait, for propagation and for batches.** A frame takes 14 to 18 ms within its own site, and 65 ms more than its propagation on the median path of four links. The median relay ran at its longest batch
interval, 8 ms, which [many small transmissions](thin-channels.md) select; the emulator's tick adds up to 2 ms per link, and the links' jitter some more.

### Why the last were last

**Slower machines.** In each second of the peak, 3 to 13 machines lost over 30% of their time to steal, 3 to 4% on average. Their tunnels then queue.

| Evidence | Seed 1; seed 2 |
| --- | --- |
| Sampled stalls with such a machine at the viewer's or the publisher's end: a client machine | 214 of 328; 98 of 162 |
| Otherwise an edge's machine | 43; 31 |
| Neither | 71; 33 |
| Stalls; without the clients of the machines in which the probe saw a stall | 34,307; 4,649, and 4,203; 316 |
| Decodable at the median site; the worst | 0.9980, 0.843; 0.9994, 0.940 |

With about five machines at its ends, a random client would meet one in a fifth of the cases or fewer, against four fifths here. We did not trace the stalls without one: transit machines are not in that count.

| Phase | The last |
| --- | --- |
| Boot | The four last relays shared one machine with 50% steal, in both seeds. |
| Ramp | The five slowest publishers of 225,000 had 62 to 80% steal at one end. The slowest viewers waited 2.3 s, with or without steal; we infer a wait for the scheduled keyframe. |
| Celebrity | The slowest of the 290,000 had about 50% steal at its edge. |
| Trunk | Not steal in seed 2: four of the five longest waits, 1.1 to 1.2 s, had none at their ends. |
| Switches | A client machine with 44 and 48% steal. It held the slowest viewers, or their publishers, for 3 to 8 s. |
| Hub | Client machines with 40 to 49% in seed 1. In seed 2 the two slowest viewers had 35 and 43% at an edge, and the next three, at 1.1 to 1.3 s, had none. |

More work was not the cause. All the hub's clients went to one site, as the testbed ranks edges, and in run 5 its busiest relay used 52% of a core. So we did not make the testbed spread them as `/v1/edges` does.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A client cannot leave its own slow machine. The promises would need machines without steal, or a run short enough to miss it. | With 300 relays, all nine stalls fell in a stall of one client machine, and the second verdict had no violation. Steal lasts for tens of seconds and then moves, so leaving out 13 machines by a test did not avoid it. |
| An edge on a slow machine keeps its clients for too long. | A fifth of the stalls or less; the second verdict is 99.61 and 99.88% decodable. |
| Leases cost packets for each pair of an edge and a cell. | After the switches, messages rose from 0.40 to 0.72 million per second, and forwarded packets from 5.8 to 8.8 million, the trunk's detours included. One renewal for a whole site would remove most of them. |
| Batches cost latency, and shorter ones packets. | A relay machine sends 34,000 packets per second, and the tunnel's thread is at 52%, at most 75%. It saturated near 80,000. |
| The full-rate cohort suffers most from a queue. | 96.4 and 99.0% decodable |
| The home load exceeds its target of 40 entries. | 71 and 39; 44 with 300 relays. We did not trace it. |

Seed 1 has 161 late frames, of up to 549 ms after their send, with a clock error of up to 76 ms. From the timelines of run 5 we infer a wait in a publisher's uplink, which the promise does not count and the checker does.

## The questions

Each was written down before its cluster started.

1. Is the tunnels' limit one of packets or of bytes? Of packets and peers. Between four machines, 80,000 small datagrams per second each way took 44% of its thread, and 2.4 Gbit/s of large ones 40%. With the scenario's many peers, 30,000 took 50%.
2. Do five relays fit on a machine, and with which placement (runs 1, 2)? Yes. Adjacent nodes on one machine saved the tunnel a seventh, but make one machine most of a site, so we kept the default placement.
3. Where does the time go with 1,000 relays (3, 4)? Into [repair](repair-amplification.md).
4. Does the run survive its slow machines now, and which halt polling stalls the fewest (5)? It does. Under a synthetic load, polling for 0, 0.2 and 2 ms, on four or eight cores, delayed at most one machine of 256 by over 60 ms. We kept 2 ms, and confined the programs to six cores.
5. Do 512 clients on a connection relieve the client machines (6)? Their packets fell from 94,000 to 45,000 per second. The same change made the publishers of a connection share their send times again, which stream affinity had undone, so the two gains are not separated.
6. Which promises do two seeds keep, and what does a Gbit cost beside 12 relays (7, 8, 10)?
7. Does the same build keep them with 300 relays, which meet fewer slow machines (9)?

Before the first large cluster we checked 2.9 GB of synthetic histories on eight cores: 49 s and 4.8 GB of memory. The real ones took 20 to 30 s to collect, and about 50 s to check.

## All runs

| Run | Relays, seed | Machines for relays; clients | Change | On time | Decodable | Stalls over 1 s; in the second verdict | CPU s per Gbit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 200, 1 | 40; 12 | | 0.99999 | 0.99990 | 0 | 12.2 |
| 2 | 200, 1 | 40; 12 | Adjacent nodes share a machine | 0.99998 | 0.99987 | 0 | 11.7 |
| 3 | 1,000, 1 | 200; 56 | Missed its start time: copying the files took 44 s | | | | |
| 4 | 1,000, 1 | 200; 56 | Collapsed at second 35; no report | | | | |
| 5 | 1,000, 1 | 196; 54 | Bounded repair; catch-up | 0.9930 | 0.9828 | 85,161; 15,404 | 11.9 |
| 6 | 100, 1 | 20; 6 | 512 clients per connection | 0.99999 | 0.99991 | 0 | 10.1 |
| 7 | 1,000, 1 | 196; 47 | Bounded advertisements and directory retries | 0.9967 | 0.9898 | 34,307; 4,203 | 11.5 |
| 8 | 1,000, 2 | 196; 47 | Without the worst machines of run 7 | 0.9991 | 0.9969 | 4,649; 316 | 11.5 |
| 9 | 300, 1 | 60; 15 | | 0.99988 | 0.99937 | 9; 0 | 10.6 |
| 10 | 12, 1 | 3; 1 | | 0.999998 | 0.99999 | 0 | 12.9 |

One attempt before run 1 lacked a library. The machines differed between the runs, so the rows isolate no gain.

**Wrong guesses.** We expected the relays' machines to be the limit, and prepared a scenario with half the cohort, which we did not need. After the collapse was fixed, three quarters of run 5's loss were
frames that edges withheld from slow connections, mostly at the sites of a few client machines. We also expected the hub's death to be the hard event. The switches were, since they move the most watched streams.

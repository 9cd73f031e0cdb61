# Runs at scale for release 0.5.0

We were to run 1,000 relays only once two seeds had kept every promise at 300. **No build did that**: seed 1 kept them twice, seed 2 once with a late load generator, and the final code, `10ac72ae`, in neither of its two runs. So the [runs of 1,000](where-the-time-goes.md) are still those of `65ddbc8d`,
and the table below is of 300 relays, with 75,000 streams and 300,000 viewers. The scenario is unchanged. The relays had 60 shared 8-core VMs, and no machine was selected or left out.

## The questions

Each was written down before its cluster started. 32 cores hold about 100 relays of the scale scenario with their clients, and have one scheduler and no queue in the network, so they answer none of them.

1. After the bug fixes and before any work on speed, which promises do 300 relays on separate machines keep, where does their time go, and what causes the stalls that have no stalled machine at either end (runs 1, 2)?
2. Do two seeds keep every promise after the first gains and the fixes for those traces? Do the machines carry twice the share of full-rate, recorded phones (3 to 5)?
3. Do two seeds keep every promise with all the work on speed (6, 7)?
4. In both of those runs one client machine lost 40 to 70% of its time, and its tunnel saturated. Do two seeds keep every promise if the same clients have 30 machines instead of 15 (8, 9)?
5. Seed 1 did. The load generator was late in the run of seed 2, which makes it inconclusive. Does a second seed keep every promise (10 to 12)? Only then: which promises do 1,000 relays keep?
6. About 10,000 lines of fixes followed, among them a new path assessment, shedding and client failover. Do two seeds keep every promise at 300 relays with them, and is anything worse (13, 14)? Only if they do: which promises do 1,000 relays keep?
7. Seed 2 did, and seed 1 did not. Which promises does the final code keep at 300 relays, and where does its time go (15, 16)?

## All runs

The second verdict leaves out the clients of stalled machines. Every run kept `order` and `durability`.

| Run | Build, seed | Client machines | Machines with a stall | Decodable | `stall`, `deadline` and reconnect violations | The same in the second verdict | Latency p50, p99, ms | CPU s per Gbit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `4b467663`, 1 | 15 | 5 | 0.9995 | 75, 10, 0 | 75, 10, 0 | 116, 239 | 11.6 |
| 2 | The same, 2 | 15 | 9 | 0.9983 | 532, 114, 0 | 227, 45, 0 | 117, 253 | 11.6 |
| 3 | `86fd573f`, 1 | 15 | 26 | 0.9993 | **None** | None | 127, 266 | 11.5 |
| 4 | The same, 2 | 15 | 20 | 0.9988 | 7, 0, 0 | 1, 0, 0 | 124, 258 | 11.4 |
| 5 | The same, 1, with twice the recorded streams | 15 | 22 | 0.9962 | 1,922, 225, 5 | 1,922, 223, 5 | 135, 285 | 10.1 |
| 6 | `c3a7cf31`, 1 | 15 | 9 | 0.9935 | 3,615, 697, 0 | 83, 4, 0 | 121, 263 | 11.7 |
| 7 | The same, 2 | 15 | 8 | 0.9914 | 26,485, 4,983, 62 | None | 123, 249 | 11.4 |
| 8 | The same, 1 | 30 | 4 | 0.99994 | **None** | None | 107, 223 | 10.3 |
| 9 | The same, 2 | 30 | 4 | 0.9993 | 1, 8, 0 | None | 105, 219 | 10.0 |
| 10 | `117d4d07`, 2 | 30 | | No report | | | | |
| 11 | `e2c59fcd`, 2 | 30 | 32 | 0.9992 | 4, 0, 0 | 4, 0, 0 | 122, 247 | 11.1 |
| 12 | The same, 3 | 30 | 27 | 0.9983 | 3,381, 35, 0 | None | 127, 251 | 11.1 |
| 13 | `60445d9c`, 1 | 30 | 8 | 0.9985 | 91, 19, 0 | 1, 0, 0 | 113, 250 | 11.2 |
| 14 | The same, 2 | 30 | 5 | 0.9994 | **None** | None | 111, 236 | 10.9 |
| 15 | `10ac72ae`, 1 | 30 | 16 | 0.9975 | 70, 77, 0 | 4, 0, 0 | 119, 246 | 11.0 |
| 16 | The same, 2 | 30 | 24 | 0.9997 | 1, 0, 0 | 1, 0, 0 | 120, 240 | 11.4 |

The machines differed more than the builds, so the rows isolate no gain; **the CPU time per Gbit did not measurably fall**. Between runs 1 and 8 the datagrams fell by 13 to 18%, the messages by 6 to 20%, and the forwarded packets after the switches by 20%.
A load thread was late in runs 13 to 15. In run 10 two machines lost 70% of their time from the boot on. Their relays rightly answered 503, and the testbed then refused to start them; it now lets them take part, which no later run is known to have needed.

**Twice the recorded streams do not fit.** In run 5 the tunnel of one machine with 7% steal reached 50,000 packets and 500 Mbit/s, and the viewers behind it stalled.

## Where the time goes

The final code, `10ac72ae`. A cell has run 15; run 16. The limits are [those of the full size](where-the-time-goes.md#beside-the-limit), which has longer paths than these 40 sites, so they are generous here.

| Quantity | p50, ms | p99, ms | Limit |
| --- | --- | --- | --- |
| Frame latency | 119; 120 | 246; 240 | 82, 186 |
| Join of a stream that the site has | 15; 17 | 449; 459 | 1 |
| Join of any other stream | 331; 356 | 1,007; 1,112 | 152, 373 |
| A publisher's start | 114; 129 | 367; 372 | 29, 149 |
| A publisher's switch | 220; 286 | 559; 527 | 132, 343 |

Before the faults the relays used 37.9; 38.4 cores, against a limit of 3.3 that counts only bytes. That is 7.2; 7.1 µs for each ingest, forwarding and delivery, against [0.85 for a forwarding](wake-up-cost.md).

| Phase, seconds from its start | Who has finished | 50% | 90% | Last | Limit for the last |
| --- | --- | --- | --- | --- | --- |
| Ramp | 67,500 publishers, accepted | 10.2; 10.2 | 18.2; 18.2 | 20.5; 20.4 | 20.1 |
| | 202,000 viewers, with a picture | 10.1; 10.1 | 18.1; 18.1 | 21.2; 21.2 | 20.4 |
| Celebrity | The first 3,000 viewers | 1.01; 1.18 | 1.98; 1.83 | 2.31; 2.18 | 2.0 |
| | The other 87,000 | 5.0; 5.0 | 9.1; 9.0 | 10.2; 10.0 | 10.0 |
| The trunk loses 15% | Viewers that lost a frame (1,004; 518), resumed | 1.9; 1.6 | 2.0; 1.9 | 4.3; 2.3 | No loss |
| 1,500 publishers switch within 2 s | Publishers, accepted | 2.3; 1.3 | 3.7; 2.1 | 4.3; 3.5 | 2.4 |
| | Their viewers, on the new session | 2.2; 1.5 | 4.0; 2.4 | 4.7; 3.8 | 2.6 |
| The hub dies | Its publishers, accepted elsewhere | 0.19; 0.17 | 1.4; 0.33 | 2.3; 0.63 | 0.02 |
| | Its viewers, resumed | 0.22; 0.18 | 1.2; 0.47 | 1.9; 2.0 | 0.4 |

An event's rows include the clients that a slow machine moved or interrupted in those seconds: run 15 counts 2,972 publishers for the 1,500 switches. No publisher waited over 0.84 s in these events.

| Mean cores of a machine's eight, run 16 | Relays computing | Relays in the kernel | Sending: tunnel and other kernel work | Testbed | Waiting for disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ramp, 20-40 s | 0.47 | 0.20 | 0.89 | 0.19 | 0.05 | 0.91 | 5.4 |
| Celebrity, 45-57 | 0.47 | 0.19 | 0.95 | 0.19 | 0.02 | 0.88 | 5.4 |
| Trunk, 60-63 | 0.47 | 0.25 | 0.99 | 0.20 | 0.02 | 0.89 | 5.3 |
| Switches, 66-69 | 0.54 | 0.21 | 1.03 | 0.20 | 0.05 | 0.82 | 5.2 |
| Hub, 73-76 | 0.49 | 0.19 | 1.03 | 0.20 | 0.02 | 0.76 | 5.4 |
| A client machine, 57-82 | | | 0.81 | 0.63 | 0.00 | 0.73 | 6.0 |

Run 15 differs by under 0.25 in each cell. The machines mostly wait, for propagation and batches.
**The last were mostly behind slower machines.** In every phase of publishers, the longest wait was at an edge with over 40% steal, or just after one. The viewers' longest waits, 3 to 5 s in run 15, were at the two sites [of a stalled client machine](#the-traces). But some first joins took 1.4 to 1.8 s without steal at either edge.
One of them, in the ramp of seed 2, recurred in runs 14 and 16: its viewer received nothing for 1 s, and then four gaps. We did not find its cause.

### Before the last fixes

Run 8, whose machines were the quietest, beside run 1, from before the work on speed.

| Quantity, p50 and p99 in ms | Run 1 | Run 8 | Limit |
| --- | --- | --- | --- |
| Frame latency | 116, 239 | 107, 223 | 82, 186 |
| Join of a stream that the site has | 15, 443 | 11, 409 | 1 |
| Join of any other stream | 325, 928 | 306, 939 | 152, 373 |
| A publisher's start | 112, 359 | 103, 356 | 29, 149 |
| A publisher's switch | 284, 523 | 263, 483 | 132, 343 |
| Relay cores before the faults | 39.8 | 34.5 | 3.3, counting only bytes |
| The same in µs for each ingest, forwarding and delivery | 7.6 | 6.7 | [0.85 for a forwarding](wake-up-cost.md) |

| Phase of run 8, seconds from its start | Who has finished | 50% | 90% | Last | Limit for the last |
| --- | --- | --- | --- | --- | --- |
| Ramp | 67,500 publishers, accepted | 10.2 | 18.2 | 20.4 | 20.1 |
| | 202,000 viewers, with a picture | 10.1 | 18.1 | 20.9 | 20.4 |
| Celebrity | The first 3,000 viewers | 1.00 | 1.83 | 2.19 | 2.0 |
| | The other 87,000 | 5.1 | 9.2 | 10.2 | 10.0 |
| 1,500 publishers switch within 2 s | Publishers, accepted | 1.3 | 2.1 | 2.5 | 2.4 |
| | Their 177,000 viewers, on the new session | 2.0 | 2.2 | 2.8 | 2.6 |
| The hub dies | Its publishers, accepted elsewhere | 0.16 | 0.17 | 1.6 | 0.02 |
| | Its viewers, resumed | 0.14 | 0.37 | 0.75 | 0.4 |

The hub's rows include clients that moved for another reason in those seconds; its longest wait of a publisher was 0.39 s.

| Mean cores of a machine's eight, run 8 | Relays computing | Relays in the kernel | Sending: tunnel and other kernel work | Testbed | Waiting for disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ramp, 20-40 s | 0.41 | 0.18 | 0.85 | 0.17 | 0.04 | 0.48 | 6.0 |
| Celebrity, 45-57 | 0.41 | 0.17 | 0.87 | 0.17 | 0.01 | 0.51 | 5.9 |
| Trunk, 60-63 | 0.43 | 0.17 | 0.90 | 0.18 | 0.01 | 0.54 | 5.9 |
| Switches, 66-69 | 0.48 | 0.18 | 0.97 | 0.18 | 0.04 | 0.55 | 5.7 |
| Hub, 73-76 | 0.43 | 0.17 | 0.97 | 0.18 | 0.02 | 0.51 | 5.8 |
| A client machine, 57-82 | | | 0.83 | 0.57 | 0.00 | 0.46 | 6.2 |

The third column includes our sampler of `/proc` and the metrics. The machines mostly wait, for propagation and batches. In run 8 the last client of each phase had no slow edge, apart from one publisher; most were on intercontinental paths.
A profile of this workload on 36 relays is flat: the kernel has 27%, and no function of ours has 1%. A relay uses an eighth of a core, so we infer cold caches at each wake-up. Link-time and profile-guided optimization were not tried.

## The traces

We sampled each relay's metrics, and each machine's counters and TCP sockets, twice a second.

| Stalls | Trace | State |
| --- | --- | --- |
| 67 in run 1, at healthy machines | One host's network stalled, and its site shed streams from its queues for 11 s. | [Fixed](bugs/bug-released-queue-keeps-capacity-estimate.md) |
| Most of the 83 in the second verdict of run 6 | A site lowered a link's capacity once, as a neighbor became slow, and shed for 1.5 s. | Open: the estimate ends only with the queue or a packet train. |
| Run 2, publishers | Their TCP uplink's window and rate estimate shrank each other behind a queue. | [Fixed](stalled-networks.md) |
| Runs 2 and 5, viewers on TCP | The edge withheld timely frames after a queue. We infer the same loop in its downlink meter. | Open |
| 4 in run 11 | Two or three slow machines among the publisher's and the viewer's successive edges | Open |
| All or nearly all in runs 6, 7, 9 and 12 | A client's own machine stalled. In runs 6 and 7 it lost 40 to 70% of its time. | No edge can help. |
| 90 in run 13, 66 in run 15 | A client's own machine stalled. In run 15 one lost about half of its time, and 59 stalls were at two sites, whose clients we infer that it ran. The longest, 7.7 s, consists mostly of frames that the edge withheld from a slow viewer. | No edge can help with the machine; the share of the downlink meter is not traced. |
| 1 in run 13, 1,003 ms | The network of the edge's machine stalled. The viewer moved after 600 ms, and its next edge took 400 ms. | Open |
| 4 in run 15, up to 1,048 ms | One publisher lost the hub, left a slow second edge after 73 ms, and waited 753 ms for its claim at a healthy third, far from its registrars. The viewers' edges were healthy. | Open |
| 1 in run 16, 1,236 ms | The publisher left a stalled edge, and its viewer then lost the hub. The viewer's next edge took 780 ms to deliver the new session. | Open |
| Three frames of run 15 whose gaps came too late | Their publishers were at those two sites, and are not in the second verdict. | Not traced further |
| Four unreported frames in run 1 | A viewer changed edges as its stream ended. | [Fixed](bugs/bug-handover-discards-last-gap.md) |

The other `deadline` violations that we read are frames that waited in a publisher's uplink, which the checker counts and the promise does not. One frame of run 7 took 500.7 ms from its send, with a clock error of up to 27 ms; no other run had a late frame.

**What moving clients costs.** Publisher sessions rose from 81,700 in runs 1 and 2 to between 91,000 and 117,000 on fleets with slow machines, and the home load from 32 and 34 entries to as many as 60, or 74 in run 5. On the quiet fleet both were unchanged. The final code had 95,000 and 99,700 sessions, and 37 and 60 entries.

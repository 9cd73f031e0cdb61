# Hosts whose network stalls

Target: a host that loses a third of its time sheds its clients and its transit within a second, so that no viewer stalls for over 1 s.

## Problem

On 300 relays, the slow machines had 30 to 57% steal in slices so short that no thread waited 30 ms. Their network thread stalled for 200 to 700 ms instead.
`benchmarks/slow_hosts.py` reproduces that with 13 relays: it pauses a process, or passes a node's backbone and client ports through a queue behind a TUN device.
We swept ten roles against pauses and stalls of the network for 33 and 70% of the time, of 50 to 500 ms, and queues of 150 to 1,000 ms in either or both directions.

Pauses of a process were already handled: its clients moved after 0.7 to 1.6 s, and transit lost no frame. The network was not:

- The lag used the smoothed round trip. After a stall the reports arrive in one burst, whose last sample shows no queue, so repeated stalls moved no client.
- Only a thread's wait counted as recent lag. A queue went through a second detector, `site_queue`, with 2 s of confirmation.
- The only node of a site kept its clients until its links took over 420 ms, and at any loss.
- A node whose host made its thread 80% busy counted as overloaded by its clients, and kept them.

## Design

One quantity, the lag, counts every wait in the host, for a thread or in its network. The advertiser compares it within the site, as before, and that verdict moves the clients.
`site_queue`, the smoothed round trip and the separate timer of recent lag are gone. A bad path to the advertiser alone remains a slow way to the same fault.

| Change | Reason |
| --- | --- |
| Each channel keeps its largest queue of 150 ms, also of reports that acknowledge nothing | Round trips alone measured stalls of 160 ms as 40 to 110. |
| The lag's time constant is 3 s instead of 4 | A third of the time reaches 10% in a second. One stall still adds at most 7.5%. |
| Half of a site may be slow, if those nodes all lag now | Two slow hosts in a site of four kept the clients of one. |
| A node is busy by the time that its threads run | Not measured on real relays. |
| The only node of a site uses a neighbor's advertisement as its comparison | One advertisement measures two links at the same time, so it needs 250 ms of confirmation instead of 2 s. |

## Results

Seed 1, one run for each cell, of builds that differ in the estimate of the host's queue, with shared TCP connections. The queue grows for 2 s to the stated delay in each direction. The harness was late in the rows with a star, before the change.

| Node and fault | Longest stall before; after, ms | First 503 before; after, s |
| --- | --- | --- |
| Viewers' edge, paused for 33% in 150 ms | 211; 221 | 1.0; 1.0 |
| Viewers' edge, network stalled for 33% in 150 ms | 261; 215 | Never; 1.5 |
| The same for 70% | 257; 409 | Never; 0.6 |
| Viewers' edge, queue of 150 ms | 404; 314 | 4.0; 0.9 |
| Viewers' edge, receive queue of 600 ms * | 1,957; 408 | 2.5; 0.7 |
| Ingest edge, queue of 300 ms | 987; 194 | 3.4; 0.7 |
| An advertiser with publishers, queue of 300 ms | 2,765; 261 | 3.2; 0.9 |
| An advertiser with viewers, queue of 1,000 ms | 2,567; 551 | Never; 0.6 |
| Two of four edges, queue of 300 ms | 6,140; 408 | Never; 0.8 |
| One node in each of three sites, queue of 300 ms | 4,504; 807 | 3.4; 0.9 |
| The same, queue of 1,000 ms | 4,225; **2,008** | 3.5; 1.0 |
| Ingest edge, queue of 1,000 ms | 149; **1,527** | 4.0; 1.1 |
| The only node of a site, queue of 150 ms | 4,776; 926 | Never; 2.3 |
| The same, queue of 300 ms | 5,964; **1,156** | Never; 1.7 |
| The same, queue of 1,000 ms | 3,110; **2,179** | 4.6; 1.6 |
| Every node, paused for 33% in 50 ms | 225; 233 | Never; never |

The 149 ms is an outlier that we did not trace: the other ingest rows with that queue had 1,697 and 4,225 ms before. Three runs of it after the change had 439 to 1,527 ms.
A transit node or a registrar stalled no viewer for over 435 ms before the change.

**Cost.** On 300 relays, 55 and 38 nodes moved their clients in two runs, on 14 and 10 machines. All but nine of them had over 25% steal at that time. Publishers' sessions rose from
78,400 to between 91,000 and 97,000. When every host gets the same queue, one of the 13 nodes answered 503 once, probably an advertiser, which knows its own lag before the others' reports.

## What failed

- **The median inside the site.** With queues at two of four nodes, the healthy two measured them as their own, and the site found no one slow. On real relays it also missed most
  stalls, since channels inside a site carry almost nothing. The links' channels now confirm a queue, and the largest confirmed peak counts.
- **Half of a site for any impairment.** A lossy advertiser then made two healthy nodes slow too.
- **A neighbor's other link as the comparison at any time.** Base delays absorb a queue of the whole network link by link, and the last ones looked like a local fault. It now counts for a queue's first 3 s.
- **A node that decides alone** was not built. The other nodes' reports reach it through the same queue, so at the start of a common fault each would find itself the only slow one.

## The publisher's window

The largest stalls at 300 relays had no slow edge. The publishers' machine had a queue, and their TCP connections delivered a tenth of their frames for 3 to 5 s.
We first suspected BBR with segments of 60 KB, but a plain connection recovered at once from every stall.

The cause was `TcpUplink`. Its window is the rate times the round trip plus 80 ms. Behind a longer queue of someone else, the window limits the rate, and the measured rate shrinks the window. The
estimator adopted the longer round trip only after 2 s. Now it watches what the smaller window does: the stream's own queue shortens at an unchanged rate, while behind a foreign one the rate falls.

| Queue in each direction at the publishers' machine | Longest stall before; after, ms | Missed frames |
| --- | --- | --- |
| 75 ms | 2,239; 231 | 2,043; 0 |
| 120 ms | 3,852; 778 | 2,991; 459 |

`bad-uplink.toml` over TCP, with `weak-4g` added, was unchanged in three seeds: 87% through the dip, 70 to 80% instead of 65 to 79% on the slow link, and 98 to 99% instead of 96 to 100% on `weak-4g`. UDP sessions lost no frame behind these queues.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The report, the verdict and the notice to the clients each pass the queue. | A queue that grows by 500 ms per second stalls viewers for 1.5 to 2.2 s. A sudden one is silence, which the clients leave by themselves. Only the clients could compare edges without passing it. |
| The only node of a site waits for 200 ms of queue and a neighbor's advertisement. With a single link it waits for the deadline and 2 s. | 1.4 to 2.3 s until its 503 |
| The edge's `TcpDownlinkMeter` has the uplink's feedback loop. | With 120 ms each way at the viewers' machine, stalls of 5.4 s. The uplink's test would take about as long as the stall bound, and its errors would give RTMP viewers late frames, so we did not apply it. |
| Clients leave any silent edge while another replies. | If all nodes pause independently for 70% of the time in 300 ms, 24 publishers make 520 sessions in 6 s, before and after. |

With a UDP session for each client, one node that lost 10% of its time in 500 ms, or 50% in 10 ms, stalled no viewer for over 476 ms.
Stalls of 10 or 50 ms, or a queue of 40 ms, at every node at once moved no client. In runs on a third of the cores, where the harness was late and most frames were lost, the 13 nodes began to answer 503 about 25 times in 6 s; we have no such run from before the change.

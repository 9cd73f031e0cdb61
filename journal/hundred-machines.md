# Clients on their own machines, and 100 nodes on 50 others

## The question that one machine left open

Twelve nodes of the scale scenario with their clients fill four cores, so 100 need over 32, and on one machine all relays share one scheduler and
a network without queues. Does this version keep the promises through the four events when relays and clients are on separate machines, whose
networks and processors stall on their own? And does a delivered Gbit cost the same at 100 nodes as at 12? The second question needs a run of
12 nodes on the same kind of machine, which also checks the set-up before the larger cluster starts.

After the first run, the question for the second cluster: which violations remain once viewers request a keyframe after a stall of their
path, and the clients' machines stay below their network's limit? Eight of the 62 machines had lost over 40% of their time to steal, so the cluster has
eight spares, and runs the scenario once on the machines with the least steal and once with the worst ones. That separates the faults of the
system from those that a slow machine causes.

The second cluster's first run left violations to trace, so it was given back without the other. The question for the third: with slow nodes that
move their clients, and the other changes since, do two seeds keep the promises on machines that nobody has selected? A fourth, of 8 machines, gives the
cost at 12 nodes for the same build and rates.

## The harness

| Problem | Options | Choice |
| --- | --- | --- |
| A stalled machine stalled its own clients, which no failover can help | Clients on the next relay machine; machines of their own | Their own: a stall then has one meaning, and relay machines carry no load generator. Each takes few sites, which keeps it at about 350 connections. |
| Stalls were inferred from the relays and from late echoes | | Heartbeats on each core, and echoes to three peers, of which one must answer. Lost echoes count too. |
| A site on N machines had N times its links' capacity | One emulator per link, whose machine cannot carry a trunk; fixed shares, which failed [before](thousand-nodes.md); shares by demand, which starve a small sender; a common fluid queue | The fluid queue. With 17 times the capacity on offer, in swings, it passed 9.0 Mbit/s on a link of 8. |
| The histories of 100 nodes take about 300 MB | | They go to the first machine, and only the report leaves it. That and the check took 13 s. |
| The earliest 1,000 violations ended at second 50 of 90 | | The report samples every second. |

## Runs

Every run of the first series is listed here; one more of 12 nodes missed its start time.

| Run | Nodes | Change | Decodable | Stalls over 1 s | CPU s per Gbit |
| --- | --- | --- | --- | --- | --- |
| One machine | 12 | 16 kbit/s at 5 fps | 0.99989 | 763 | 5.0 |
| 1 | 12 | Separate machines | 0.99996 | 189 | 7.1 |
| 2 | 100 | | 0.9934 | 9,373 | 6.5 |
| 3 | 100 | 8 kbit/s at 10 fps; a keyframe request after congestion; selected machines | 0.9993 | 285 | 12.6 |
| 4, 5 | 100 | Slow hosts move their clients; no selection; seeds 1 and 2 | 0.9903, 0.9983 | 5,206; 318 | 13.5, 13.3 |
| 6 | 12 | The same | 0.9978 | 931 | 13.7 |

The machines differed more than the builds, so these rows isolate no gain.

**We made the scenario easier after run 2**, in two ways. The client machines received 400 Mbit/s, the limit of their tunnels, so we halved the low bitrate. And every stall of
run 1 was a takeover of 0.77 s between two frame intervals of 200 ms, so we doubled the frame rate, which also doubles the number of frames. The takeover still breaks the bound by up to 63 ms: it takes
2.05 round trips to the quorum plus 1.05 lease margins, and the degraded trunk and the harness's hops raise that round trip from 170 to about 235 ms. The checker allows 2 s beyond 170 ms, but
takes the round trip over the lossy trunk. We changed neither the checker nor the order of the events.

**Gaps of frames that were 150 ms old.** We first suspected the clock offset. They were withheld video: after one frame had been late on a congested downlink, the edge waited for the scheduled
keyframe, up to 2 s. It now requests one as soon as the downlink carries the stream again. In the unit test that is 0.9 s after the rate returns, with the scheduled keyframe 1.5 s away. A downlink that stays slow
still requests none. The cost is up to two more keyframes per second for a stream, as for gaps in the backbone. Sending the missed frames as decode-only frames would need no keyframe,
but the protocol does not allow them within a session; we did not build that.

**A slow node kept its clients.** In run 2 the viewers of one node with 66% steal had stalls from second 30 on, and stayed until second 83. We reproduced that with network namespaces: one node of eight and its
network device each stop for random times of up to 160 ms, about half of the time. Nine seeds each, three at a time on four busy cores, not alternating:

| A slow node that keeps lagging | Mean undecodable share | Worst run | Most missed frames of a run after the fault's first 5 s |
| --- | --- | --- | --- |
| Keeps its clients | 1.43% | 4.3% | 6,638 |
| Tells them to move | 0.51% | 1.3% | 17 |

The first version used only the lag's 4 s average, so a node stayed unhealthy for 4 s after a queue had ended, which an existing test caught. So it did again later, through the smoothed round trip; now only a thread's wait counts as recent lag, which we did not measure again. A node whose own load explains its lag keeps its
clients, since they would take it along. The same comparison with 260 QUIC clients saturated the four cores, and gave no result.

**The probe misses a machine that is slow throughout.** In run 4 a client machine lost 55 to 78% of every second to steal, and its viewers' frames waited for up to 700 ms, but it had only 12 stalls
of 100 ms. Its echoes probably pass the queues of its busy peers. The second verdict therefore still contains most of that machine's violations.

## Leads from reading the code

| Lead | Finding |
| --- | --- |
| The directory copies every key at each routing change, and restarts its scan | True: with a change before every step, it would check only 512 entries at a time, and always start anew. It now rotates a list, and keeps its watch trees while the links stay. We did not measure the time that this saves. |
| A tree to 90 sites takes 180 bytes of a datagram | It is in each fragment of up to 8,000 bytes, not in each datagram, and each child gets only its subtree. Unchanged. |
| One cell per region | Unchanged. The busiest node's messages grow with the size: 880, 1,900 and 6,200 per second at 100, 300 and 1,000 simulated nodes. We infer heartbeats, which more cells in a region would not reduce unless each edge used few of them. |
| The home load when viewers resume at many new sites | Unchanged. A site cannot know how many others do the same, so only the tree can bound it, and the expedited watch exists to bypass the tree. |
| The first second of a new deployment | Every node asks every other for its retention policy, so the messages per node grow with the size. |

## The heap

We suspected huge pages, and ran the soak test on `d6f291a` with and without them. Without, the heap grew steadily, by 3 to 15 MiB from the second quarter to the last, so they are not the cause. The
four relays that grew most also had the largest metadata databases, 7 to 15 MB, mostly catalog records; we infer state for each finished stream, without a trace. The run with huge pages ended after 15 minutes, when a relay aborted with
"pure virtual method called", which [is fixed](bugs/bug-closed-socket-stays-polled.md).

## The second series: 100 and 300 nodes

### The questions

Each was written down before its cluster started.

1. 1,000 nodes must fit on 256 machines, since the tunnels of a larger cluster delay the first packet to each peer. Can five relays share a machine, and what does a Gbit cost there (runs 7, 8)?
2. With a probe that reads the steal counter, which violations remain in the second verdict, and what causes each (9)?
3. Does polling in idle cores lower the steal (10, 12, 16, 17, 21)?
4. Does each fix below remove the stalls after the hub's death (12 to 20)?
5. Seed 1 had then kept every promise twice at 100 nodes, and seed 2 had two stalls of a known cause. Does any other violation appear at 300 nodes (23)? That run did not pass, so we did not try 1,000.
6. Does the code that has changed since run 21 show a violation of another cause (25)? It showed none, but the cause of that run's two stalls is not fixed.

### All runs of this series

The scenario did not change. Except in run 7 the tunnels' MTU was 60,000 instead of 1,500, which lets TCP send larger packets. In runs 9 to 23 and 25 the machines were the 73 to 94% with the least steal in a test of 10 s.
That test predicted little: in run 16, three client machines that it had found idle lost half of their time. "Loop" is a busy loop at idle priority on all cores but one.

| Run | Nodes, seed | Machines × cores; polling | Change | Decodable | Stalls over 1 s; in the second verdict | Mean steal, % |
| --- | --- | --- | --- | --- | --- | --- |
| 7 | 12, 1 | 5 × 8; none | | 0.99993 | 0; 0 | 3 |
| 8 | 100, 1 | 26 × 8; none | | 0.874 | 80,552; 34,053 | 18 |
| 9 | 100, 1 | 66 × 3; none | | 0.9992 | 215; 209 | 15 |
| 10 | 100, 1 | 66 × 3; loop on every core | | 0.9986 | 1,008; 839 | 11 |
| 11 | 100, 1 | 66 × 4; loop | A bug of the testbed gave all 125,000 clients a connection each | 0.002 | 148,132; 147,434 | |
| 12 | 100, 1 | 66 × 4; loop | A takeover waits for no lease; a stalled host moves its clients sooner | 0.9993 | 17; 15 | 7 |
| 13 | 100, 1 | 66 × 4; loop | Missed probes | 0.9986 | 1,304; 1,304 | 8 |
| 14 | 100, 1 | 116 × 3; loop | Confirmed suspicions | 0.9971 | 1,347; 1,084 | 8 |
| 15 | 100, 2 | Those of 13 and 14 | Two attempts missed their start time | | | |
| 16 | 100, 1 | 66 × 4; none | The share of request backlogs; standby subscriptions | 0.952 | 17,788; 328 | 18 |
| 17, 18 | 100; 1, 2 | 66 × 4; loop | | 0.9950, 0.9978 | 3,047; 28 and 489; 288 | 5, 6 |
| 19, 20 | 100; 1, 2 | 124 × 4; loop | | 0.99986, 0.9962 | 0; 0 and 4,885; 531 | 7, 6 |
| 21, 22 | 100; 2, 1 | 124 × 4; halt polling | The probe counts the load threads' waits | 0.99977, 0.99981 | 2; 2 and 0; 0 | 10, 10 |
| 23 | 300, 1 | 240 × 4; halt polling | | 0.99952 | 185; 51 | |
| 24 | 12, 1 | 15 × 4; halt polling | | 0.999998 | 0; 0 | |
| 25 | 100, 2 | 124 × 4; halt polling | `b1a2ce1d` | 0.99993 | 0; 0 | |

The machines again differed more than the builds, so the gains below come from unit tests and from the relays' metrics, which we sampled every 200 ms around the hub's death.

**Five relays on a machine** saturated the tunnels, at about 700 Mbit/s. The links' traffic then rose from 2.0 to 5.5 Gbit/s, against 1.8 in run 9, by parity, detours and replays. We did not change that response.
So 1,000 nodes of this scenario do not fit on 256 such machines.

### Three budgets that counted iterations

When the hub dies, its neighbor takes all its clients, and an iteration there takes 20 to 40 ms instead of 8. The simulator has no processor limit, and resumed the same viewers within 340 ms, while real ones waited 0.9 to 1.6 s.

**The link to the dead hub stayed up for 1.1 s.** We first suspected the token buckets of advertisements, because `channel_up` was 0 after 250 ms; but that gauge is also 0 for a suspect channel. A failure needs 32 unanswered
datagrams that are 3 ms apart, and a channel sent one batch per iteration. Each late timer also counted as a pause of the process, whose time is no silence.

| Time to detect a failure in the unit test, ms, at iterations of | 8 ms | 20 ms | 40 ms |
| --- | --- | --- | --- |
| Before | 296 | 740 | 1,440 |
| Only: send the missed probes together | 216 | 500 | 600 |
| Only: lateness within the scheduling margin is no pause | 296 | 720 | 1,400 |
| Both | 216 | 260 | 480 |

Requiring fewer probes would have been simpler, but 16 are lost in 1% of the bursts with a mean length of 4.

**The slowest node decided for its site.** In run 13, three of four nodes had given up the hub after 450 ms. The fourth needed 1.2 s, and was meanwhile the others' gateway for all their packets to the hub, which it dropped as expired.
A node whose channels are all suspect now reports the link as down if half of its site has just done so. The last neighbor then advertised the failure after 0.55 s in run 14, instead of 1.3 s.
A suspicion flag in the reports would have done the same, with a change of the wire format. The window of 2 s keeps a false suspicion from taking down a link that only one node still has.

**Subscriptions waited 0.7 s to be read.** Connections with a backlog of requests were meant to get a third of a worker, but got 1 ms per iteration, which was 3%. They now get half of the time since their last turn, up to 15 ms. In run 14 the busiest node's
1,350 new viewers took 600 ms, and it refused 1,300 more after 0.7 to 1.2 s; in run 16 all its 2,570 took under 450 ms. This affects connections with many subscriptions, not phones.

### The machines

A halted core of a VM waits for the host at each wake-up, which counts as steal.

| Option | Result |
| --- | --- |
| No polling | Mean steal of 15 to 18%, and up to 58% for a machine throughout a run |
| A busy loop at idle priority on every core | Steal fell from 15-35% to 2% on the worst of 20 idle machines, but under load every machine lost 10%, which looks like a quota. |
| The same on all cores but one | Steal of 5 to 8%, but relays waited as long as they ran. We infer that a core which never idles pulls no waiting thread. In run 20 a relay that used 0.4 cores shed streams for 13 s. |
| **The kernel's halt polling, 2 ms** | Chosen. Steal of 10%, and the relays' waits fell from 1,040-1,100 s to 190-210 s. |

Run 20 also shows a weakness that remains: a node whose control thread waits for a core keeps its workers inline, and sheds.

### The probe

| Signal | Result |
| --- | --- |
| One core loses half of 200 ms to steal | Rejected: it marked 48 of 66 machines in run 9, and excused 7% of the frames for 6 of 215 stalls. |
| **All cores together do** | In run 16 the second verdict had 328 of 17,788 stalls. |
| A load thread is late | Not used: the work of a failover, which a relay's stall causes, could make it late. |
| **A load thread waits 100 ms for a core in one iteration** | Added after run 18, where one was 738 ms late while the probe's threads, which have a higher priority, ran. We infer that it waited behind the tunnel. |

The second verdict leaves out much: 19% of the frames in run 22, because a stalled client machine also excuses the viewers of its publishers.

### What remains

All stalls of runs 21 and 23 that no client machine explains were at edges on a stalled machine. One late frame makes the edge withhold the video until a keyframe fits, and those gaps keep the connection from being silent.
Decode-only frames within a session would end the wait, but need a change of the protocol. In run 23, some viewers left such an edge and were back at it 20 ms later, 17 s before it stalled again; we did not trace why.
[catch-up.md](catch-up.md) has the fix and that cause.

The testbed sends all clients of a dead site to the one nearest site, and a hot stream's to one node there, while `/v1/edges` would spread them. We kept that, since changing it would make the scenario easier.

We did not work on the exchange of retention policies at the first boot, the heartbeats per cell, the home load of resuming viewers, the copies for clients without affinity, or a loaded simulation of 3,000 nodes.

### The stall in the simulator

At 1,000 simulated nodes the longest stall was now 1,016 ms, before any fault. It recurs with one node in each of the 90 sites, for one seed of three. A site's last viewer left, and another joined about 0.7 s later, while the ingest node still
sent to that site. The new viewer started on three frames, the ingest node then removed the site, and the new watch arrived 1 s later. We infer that it waited for the report budget toward the root site, whose interval is 1.05 s, and that the earlier
stall of 1,238 ms had the same cause. It is not fixed.

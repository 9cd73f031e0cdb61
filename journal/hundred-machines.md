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

[results.md](../docs/results.md#scale) has the last four. Every run is listed here; one more of 12 nodes missed its start time.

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

## The questions for the next clusters

1,000 nodes must fit on 256 machines of 8 cores: beyond that count the tunnels delay the first packet to each peer. So every size now runs at that density, about five relays to a machine.

1. Twelve nodes: what does a delivered Gbit cost on such machines, and which limit does a machine reach first?
2. 100 nodes: with a probe that reads the steal counters, which violations remain in the second verdict, and what causes each?
3. 300 and then 1,000 nodes, each after the smaller size has passed: does any promise break with the size?

That density saturated the tunnels at 100 nodes, so the next cluster returns to two relays per machine, and leaves out the machines with the most steal.

With idle polling on all three cores, every machine lost 10% under load, which looks like a quota. The next cluster has four cores and polls on three. Its question: do the takeover without the lease wait, and the faster move from a stalled host, remove the remaining stalls?

Next question, for two seeds, with and without polling: does the faster detection at a busy node remove the stalls after the hub's death?

Next: one relay per machine, so that a stalled machine is a single fault, and the failover site shares no machine with the new transit site.

Next, without polling: does a busy edge now read the subscriptions of a failover in time, and does its control thread run, wait or fault?

The same build with polling, for two seeds.

One relay per machine again, since the remaining stalls after the hub's death were on the machines that the failover site shares with the new transit site.

A busy loop keeps the kernel from pulling a waiting thread to that core. Does the kernel's own halt polling give the low steal without the relays' waits?

Seed 1 has now kept every promise twice at 100 nodes, and seed 2 last had two stalls of a known cause. The question for 300 nodes in 40 sites, on the same kind of machine: does any other violation appear with the size?

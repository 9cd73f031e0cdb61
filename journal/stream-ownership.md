# Which node of a site owns a stream

## Problem

The design used rendezvous hashing over node indexes, so that sites of equal size pair node to node.
The 1,000-node scenario sizes sites by their load, from 6 to 47 nodes, and then nothing pairs: a
stream whose owner in the large site has an index that the small site lacks goes to a random node
there. Each such node opens a channel to every node of every smaller neighbor. A channel costs 20
probes per second, and the same traffic spread over more channels makes more acknowledgements.

## Options

| Option | Channels between sites of n and m nodes | Streams that move when a node is added |
| --- | --- | --- |
| Rendezvous or jump hashing | Up to n × m | 1/n |
| Send to a fixed partner, which passes the packet to the owner | About 3 × max(n, m), but one more in-site hop for most packets | 1/n |
| Equal hash ranges by configured size; rendezvous only for a dead node's range | About 2 × max(n, m) | About half |

We built the first and the third. Sites are resized rarely and nodes fail often, and a failure still
moves only the dead node's streams. The configured size travels in the advertisement: if each node
took it from its own topology file, a rolling reload would make nodes disagree about half of all
owners for as long as it lasts.

Simulator, 160 nodes in 14 sites, a tenth of the scale workload, one seed:

| | Rendezvous | Ranges |
| --- | --- | --- |
| Channels per node, mean | 32.0 | 20.9 |
| Of those, opened on demand: mean, worst node | 7.6, 53 | 0, 0 |
| Report bytes per second and node: mean, worst node | 96,100, 199,400 | 78,800, 144,000 |

We expected the move of half the streams to lose frames. It does not
(`OverlayTest.AddsASiteALinkAndANodeWhileStreamsRun`): a former owner keeps serving its receivers.

## A link failure between large sites

The same run lost 237 viewer-frames when a trunk failed, which single-node sites do not. A suspect
channel's packets went to a sibling channel to the same site, on the theory that only a node had
died. The sibling was idle, and an idle channel needs one more round trip to notice a failure, so the
detour began about 200 ms late. Packets now take the sibling and the detour: 0 lost.

That fix broke the herd; see [herd control](herd-control.md). Each sibling that failed in turn
replayed its copies along the detour again.

Killing, pausing or restarting a node at the source, transit or destination site stalls the other
nodes' viewers for 188 to 240 ms and loses no frame (`NodeFaultTest`, 12 cases, 70 ms trunk).

## The same faults on real relays

`node-faults.toml` has 300 streams instead of that test's 40, and batch intervals of several
milliseconds. Its first runs lost up to 98 viewer-frames and stalled for up to 471 ms.
Any lost frame breaks the 400 ms bound, because the egress node waits for it until its deadline. The simulator with `--batch-interval-ms 8` and a
trace of each frame's hops found the first cause; the others were inferred and then reproduced in tests.

| Cause | Fix |
| --- | --- |
| A packet was offered to a second path in the iteration in which its channel became suspect. The offer was discarded, and the replay skipped the packet. | The replay ignores earlier offers. |
| The source site's owner acknowledged a packet, lost it on the link and died. Only hops between sites retained packets. | The ingest node retains them too: 15 lost in the test, then 0. |
| A successor got packets one iteration before the watches. A detour usually hid that. | The in-site broadcast goes on for 50 ms: 16 lost, then 0. |
| Retained packets are replayed once in 5 s, so a kill 4 s after a pause replayed none. | The limit is reset when the channel stays down. |

A draining node used to exit with its streams, like a failed one. It is now bypassed first, like a
[slow node](slow-nodes.md).

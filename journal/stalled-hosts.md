# A host whose network queues

Target: a stalled transit node or owner stalls other nodes' viewers for at most 400 ms.

## Problem

At 1,000 nodes one machine's network queued and dropped datagrams for seconds. Acknowledgements kept
arriving, so no channel was suspect. In the simulator such a node was declared [slow](slow-nodes.md) only
after 1.0 to 1.7 s, since its own report has to pass the queue.

We simulated 72 cases with 150 streams: the advertiser or another node of the source, transit or destination
site is paused, is killed, or has one of ten queues for 2 s (120 to 600 ms, in either or both directions,
as a step or a ramp, with up to 40% loss).

| Change, cumulative | Cases over 400 ms | Longest stall, ms | Viewer-frames lost |
| --- | --- | --- | --- |
| Before | 41 | 1,349 | 124,573 |
| Bypass a channel with a queue that a sibling lacks | 16 | 715 | 12,660 |
| A node that has lost most of its site floods no advertisement for 2 s | 11 | 749 | 1,527 |
| Suspect nodes count as lost; 200 ms of confirmation; in-site broadcast when an owner becomes slow | 2 | 641 | 304 |
| Replay from a channel that is bypassed as it comes up | 1 | 614 | 173 |
| The site floods a slow advertiser's advertisement again | 0 | 335 | 0 |

Three other start times then gave 243, 280 and 370 ms, the last with 10 viewer-frames lost. None of this
was run with a queue on real relays: the link emulator delays links, not hosts.

**The bypass.** A queue on all channels to a site is the link's or the local host's, and a replay would only add
to it. The sibling's sample must therefore be no older than the slow one. The first version compared
one time per sample and bypassed 8 channels at a delay step of a whole link: the feedback delay separates
the two directions' send times, and both must be compared.

**The advertisement** was a surprise. A sudden queue takes all of a node's channels down. It then advertised
that it was its site's only node and had no links. That arrived 400 ms later with the highest sequence
number, and the whole network believed it. The node now applies such an advertisement only to its own view.
The price: if most nodes of a site really die at once, the rest advertise it 2 s later, and local repair
carries the streams meanwhile (a stall of 681 ms with five of seven nodes). A site of two nodes has no
minority, and is not protected.

A successor that skips sequence numbers was not built: the stalled node takes itself for the successor too.

## The 403 ms of `node-faults`

That run's record is gone, but the simulator gave 402 ms in one of 30 seeds. A transit node's death normally
costs 250 ms there: a frame interval, the round trip of 140 ms and the suspicion. The longer stalls
began one round trip earlier, which fits a lost datagram whose retransmission was in flight to the dead node.

| Option | Seeds | Median of the longest stall | Seeds over 345 ms at a transit fault | Longest |
| --- | --- | --- | --- | --- |
| Before | 30 | 331 ms | 10 | 402 ms |
| Parity on replayed packets: a wrong guess, dropped | 30 | 337 ms | 12 | 399 ms |
| Every retransmission on a long link with rare loss also takes a second path: chosen | 60 | 258 ms | 1 | 387 ms |
| Both | 60 | 262 ms | 1 | 399 ms |

Simulated `steady` and `long-haul` sent no more bytes with it. What remains is a loss just before a
destination's owner fails, where two suspicions follow each other: 351 to 387 ms in 6 of 60 seeds.

## Left open

Streams that are published at the stalled node still suffer its queue.

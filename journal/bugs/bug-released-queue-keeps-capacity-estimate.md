# A stall of 150 ms made a site shed streams for 11 s

**Found by** tracing the stalls of [a run of 300 relays](../scale-runs-0.5.0.md), of whose 75 it caused 67.

**Symptom.** The network thread of one host stalled once. All five nodes of its site then shed streams from their queues for 11 s, with a few Mbit/s on links of 400. Most of the stalled viewers had no slow machine at either end. The run did not sample the estimates, so the cause below is inferred from that duration, and reproduced in the simulator.

**Cause.** A queue with a low delivery rate is the evidence for a lower capacity, and the site kept its estimate if the queue then became shorter. A stall ends by itself, which passed that test. Only packet trains could then disprove the estimate within 10 s, and a train of 10 ms shows nothing behind the jitter of virtual machines.

**Fix.** Channels report the length of the queue. The estimator computes what a link of the measured capacity would have left of it, and withdraws the estimate if the queue has ended 60 ms sooner.

The first version drained its model by the unused share of the capacity. But the queue is measured when a datagram arrives, so it ends at once behind the last datagram of a burst, and that version withdrew correct estimates: 29,700 frames were on time instead of 38,100 behind a lasting bottleneck. We rejected longer trains, which delay the kept streams of a link that is really slow, and earlier padding, which overflows it.

**Cost.** A field in the node reports. Behind a lasting bottleneck with a buffer of 1 s, the frames on time changed by -3 to +5% for one node with 20 or 60 streams, and by -29 to 0% with 4 streams. With three nodes behind one such queue they changed by -21 to +19%, in single runs. A stall that builds less than 60 ms of queue but drops packets still looks like a slow link. One of nine later runs had such an episode, of 1.5 s, with one capacity reduction.

**Tests.** `TransientQueueTest` (14 of its 20 cases fail without the fix) and `DeepQueueEstimateTest`.

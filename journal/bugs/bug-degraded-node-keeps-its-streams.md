# A lossy, flapping or delayed node keeps its streams

Found by independent testing of operations. Every node stayed healthy, and the same path failing completely did no harm.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node lost 70% of its datagrams, and viewers at other nodes 10 to 13% of their frames. | Only lag made a node slow. | A high loss on the path to the advertiser counts as lag. |
| A node lost its site for 0.6 s in every 2 s, and viewers at other nodes 4% of their frames. | It owned streams again as soon as it returned. | The second outage within 30 s counts as lag. |
| One node's path across a link got 500 ms of delay, and its streams stopped. | The link's delay is a mean over the nodes, and a gateway was used only without a channel. | A node with 200 ms more delay than another one is no gateway, and uses one. |

**Cost.** Such a node gets no new clients for 30 s or more. The node report has a new field, and is broadcast when a delay changes by 100 ms.
In a site of two nodes, loss is not attributed to either. The first two outages of a flapping node still lose frames.

**Tests.** `PartialFailureTest.LossyNodeIsBypassed`, `NodeIsBypassedAfterItsSecondOutage` and `StreamsAvoidADelayedPathAcrossALink`.

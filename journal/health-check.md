# The health check and the catalog

## Problem

`/healthz` answered 200 while only the catalog lacked its quorum, so a rolling restart went on although nothing was acknowledged. But live video needs no catalog, and a load balancer may use the same check.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| 503 at every node while any shard lacks its quorum | One region's sixteenth of the recordings would drop every edge. With two sites, so would each restart. |
| 200, and a field in the body | A script that waits for 200 would restart the next member. |
| A second path for load balancers | It changes the meaning of the first for the same two cases. |
| **503 at the member that the quorum lacks, and at every node once no shard has a quorum** | Chosen. The restart stops at the node that has caused the outage. |

Nodes advertise the cells in which their shards do not vote, so `zephyr status` and `has_every_quorum` in the body show any missing quorum at every node.

Shards of two members fail no check. They lose their quorum with either site, as the second region does, and the survivor has the only edges. With one region nothing is acknowledged, and nothing is reported.

**Cost.** The restarted member leaves a load balancer although it serves live video. All nodes do if no shard has a quorum while some cell has one, as with a sole registrar after the loss of the two other members' sites.

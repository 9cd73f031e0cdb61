# Shards of the catalog

## Problem

A region had one shard, on the members of its cell. A member [commits](catalog-on-disk.md#commit-rate) about 9,000 entries per second, and the design point has 125,000 in four regions.
After a restart of a shard's quorum, each member also merged every stored segment of the region from the stores.

## Placement

Only the last option was built. An [earlier attempt](catalog.md#what-failed) is the first.

| Option | Verdict |
| --- | --- |
| Members chosen by hash among the nodes of the cell's sites | One change of the topology replaces several members of a shard at once, and acknowledgements stop. |
| The same, with the recovery that follows any change of several members | Safe while sites grow. When they shrink, the nodes that have the records leave with that change. |
| A committed list of members for each shard, moved like a cell | Sixteen times the cells in every document, and in every plan that an operator reads. |
| **Each member of the cell stands for a replica, which its site spreads over 1, 8 or 16 nodes** | **Chosen.** The only new state is a site's previous width during a change. Small deployments keep their one shard, and a site of over 16 nodes moves nothing when it grows. |

A shard is a range of stream ids, so a member's pull reads only that range at a store or a peer. With four regions of large sites a shard's share of the peak is 1,953 commits per second.
If one region had all streams it would be 7,800, which is close to a member's limit.

The planner had never waited for the catalog: it could replace all members of a cell in seconds, and remove the former ones, while the first newcomer was still pulling. Members now advertise
that they are catching up, and both kinds of step wait for that.

## What failed

| Attempt | What showed it | Change |
| --- | --- | --- |
| A site with two members is not spread | A cell of three grows to four before a replacement, so that step would have replaced two members. Found on paper. | The lower member stays spread. |
| A quorum of the shard acknowledges | An independent test upgraded all nodes but the cell's. Their index kept its quorum, so edges of 0.3.1 listed 6 of 6 acknowledged recordings as empty. | An acknowledgement also needs an upgraded majority of the cell. |
| The advertised protocol versions tell that | `test_older_edge_lists_every_acknowledged_recording` got no acknowledgement for 3 of 4 streams: a relay of 0.3.1 removes the versions that it forwards. | The ingest node asks those members. |

## Inventories at a restart

Members that have kept their disks need the inventories only if those disks are a backup, which no member can tell.

| Option | Verdict |
| --- | --- |
| Skip them if a quorum has kept its disks | A restored quorum would omit acknowledged broadcasts until the stores' hourly verification. |
| Read each store's newest extents until a page adds nothing | Another member's progress, or a commit since the restart, makes a page look known above unknown ones. |
| Ask for the segments since the wall time of the disk's last write | A clock step would decide what a listing has. |
| **Record each store's last write every 10 min, on the member's own disk** | **Chosen.** A backup has the positions of its own time. A position names a segment and its location, so a store with another disk ignores it. |

A restart merges 10 to 20 min of 72 h. In `QuorumRestartTest` it reads none of 500 earlier segments, and a backup regains all later ones. A member with an empty disk or a new shard still reads everything,
unless a quorum of settled members answers first.

## Listings while a member changes

An independent test saw 12 of 522 playlist requests fail during three cell changes, with no node down; the simulator showed 14 of 750. A member refused a request that named other members, although either side would have the other's topology
a moment later. It now stays silent, so that the caller repeats the request, and an edge starts its listings anew when their members change. None of the 750 fails. The two changes were not tested apart.
The price is that a write to outdated members fails after its timeout of 1.5 s instead of at once.

## Listings while one member is down

The same independent check saw 3 of 1,114 playlist requests fail after the kill of one member. With ten listings of each stream a second and five restarts, the simulator failed 5 of 6 seeds, with up to 195 of 2,700 listings.
An edge fell back from the dead proposer to a voter of its own read, and those differ between edges. The two remaining members then preempted each other's rounds, and each failure sent its callers to the other.

| Change | Result |
| --- | --- |
| A refused round does not wait for an absent member | The first guess. Still 5 of 6 seeds, and no gain beside the last row, so it was dropped. |
| That, and a preempted proposer repeats its round, up to five times | Still 5 of 6: the two repeated in lockstep. |
| Only: every edge tries the reachable members in the same order | 36 of 40 seeds, with up to 62 listings. By reading, the returning member preempts its substitute, whose callers then move on. |
| **One order, and the repetition** | 0 of 40 |

## A trim point at one member

Seed 2362 of `zephyr simulate` listed a segment again that two listings had omitted. A trim commits the order and then writes its trim point; a partition let that write reach a minority, which only some reads include.
A listing now also applies the trim point of the committed order, which every quorum has. That needs no write by the reader. `RetentionTest.TrimPointThatReachesOneMemberBringsNoSegmentBack` is the case.

## A site that fails during a step

Independent testing found two steps after which one site's failure stopped every listing: the replacement of a member when a site crosses eight nodes, and the widening from two sites to a third that had not started.
In both, a shard of three had a member that could not vote yet, and that needs both others to recover. Only the chosen options were built.

| Option for the replacement | Verdict |
| --- | --- |
| Return to the predecessor after the failure | It has dropped the shard by then, and is a newcomer like its successor. |
| **Add the successor as a fourth member, and remove the predecessor once it votes** | **Chosen**, as for a cell. Two of the four are in one site, so that site's failure leaves a read quorum but no write quorum. The planner then removes the successors, which the two other sites can commit. |

A shard of four or five tolerates the failure anyway. Beside an absent predecessor or a node of 0.4.0, the step stays direct: the first would stop commits until the successor has recovered, and the second ignores the new field.

| Option for the third site | Verdict |
| --- | --- |
| Let one old member answer while the third has never voted | A member that is cut off cannot know that. |
| **Widen once the third runs, after a second announcement** | **Chosen.** If an old site stops during that announcement, the next version withdraws it. |

What remains is the third member's catch-up. If an old site fails within it, the survivor has every entry, but the newcomer cannot tell its first boot from a lost disk, and waits for both.

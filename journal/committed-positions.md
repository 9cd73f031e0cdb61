# Serving only committed positions and seals

[The catalog](catalog.md) had four exceptions to "playlists only append, and end only at a seal". Each had an expected failure, or was excluded from `CatalogProtocolTest`.

## Two sites

Either member committed positions alone, so a partition gave two orders, and the higher ballot won afterwards. The survivor of either site must still replay without an option.
Only the last two options were built.

| Option | Verdict |
| --- | --- |
| Both sides append only what is forced: the next index | The registrar's side must also end a broadcast and start the next. If it ends one at index k while the other side has k + 1, they differ. |
| The other side appends only acknowledged entries, without a commit | It cannot know what was acknowledged. The registrar can also have unacknowledged late parts or whole broadcasts that sort before them. |
| Put the served order into the playlist's URL, and refuse a reload after a fork | Detects the fork instead of preventing it, and only for one player. |
| One proposer, which commits positions before a reader asks | The other member never has an order of its own. But if the registrar died, its playlist lacked the acknowledged segments of the last three round trips. |
| **The same, before the acknowledgement** | **Chosen.** A read, the proposal and a second read add up to five round trips. A segment behind a hole does not wait, since its position depends on a publisher. |

The proposer syncs its own accept before it sends it. Otherwise the other member could serve an order that the proposer's next round, alone, would not find.
`PositionAssigner` reads one extent and appends what directly follows; a start, an end, a hole or a late part takes a whole listing. The cost is two more commits for each segment, in deployments of two sites. A running broadcast has since [lost both reads](recording-cost.md#changes).

The wait is a part of the commit: after a failure the replicator checks both copies again, because a late acknowledgement could otherwise follow the loss of one.

What remains: the other member's playlist is shorter during a partition; `zephyr replay` has its segments.
Positions that the registrar committed alone are lost with its disk, which is a second failure.

## A sole member

With the checks of positions enabled for one and two sites, 7 of 240 runs with one node failed: after a stalled disk had timed out the commit, the listing served the positions anyway.
It now refuses, as larger shards do. So that a lone relay still plays its finished recordings from a disk without a free byte, it commits their positions at the seal.

A backup of a one-node deployment that had since grown listed its old records until a peer's datagram arrived. Waiting for the local registrar would not help, since the
record is read beside the session. A sole member with earlier state now waits out the discovery that larger shards have, which delays a lone relay's first replay by up to 2 s.

## Partial listings

A partial listing ended a broadcast unless a reachable node knew that it ran. Reversing that default alone would have left every recording without an end once its catalog was lost, and ffmpeg would reload for ever.
The stores now keep the seal. The first version let a repair target read it from the catalog or the other holders at its own verification, 15 s later, and `SealFollowsTheRepairCopies`
lost both holders before that. The source now states it in the inventory request that follows the copy.

Requiring a seal without exception made ffmpeg reload for ever in `test_upgrade_reveals_recording_that_oldest_release_hides`: data of 0.2.0 has no seals, and the catalog there never has a quorum.
A quorum of the registrars that has no session is the proof from which a listing makes a seal, so it counts as one where none can be committed. That did not help this test.
A broadcast that the members know only from an older release's data now counts as ended too, once no relay of that release answers.

## An upgrade

No position was committed while any node ran f418d12, although only the quorum and the checksums matter. A listing now commits the copies that it finds, and then the order.

Two cases remained. A shard with one upgraded member had no quorum. But a member of that release has promised nothing, and catches up with the others before its first vote, like one that
has lost its disk. Counting its answer as a vote would let two upgraded members each form a quorum with it, so the rule is the votes of all upgraded members, and `RecentBoots` covers an upgrade during the round.
Acknowledgements and trims still need a real quorum. And a segment that only f418d12 stores had could get no entry, since their listings have no checksums. Their inventories do.

## A rollback

The audit once saw a listing omit an acknowledged segment during a rollback, at an unknown edge. Reading both releases gave one cause at each kind of edge. Both are reproduced, and we do not know which the audit had met.

| Edge | Cause | Change |
| --- | --- | --- |
| 0.3.1 | A rolled-back member rebuilds its index from the stores, and takes a refusal for an empty store. Two such members were a quorum that knew nothing of the upgraded stores: on real processes, a recording was listed as empty. | An upgraded store does not answer. That release counts a timeout as incomplete, and then asks every store. Answering would need the old index's page format again. |
| Upgraded | A copy from an ingest node of 0.3.1 was listed only after its commit. If a member or the store was killed in between, the listing succeeded without it. | The listing includes the copy, and HLS answers 503 for that request. |

## Long orders

Beyond 3,000 runs an order does not fit in a message, and its further positions were computed at each listing, so they could change. Such a playlist is now refused without the partial option.
That takes a broadcast every 86 s for 72 h. Sending a longer order in fragments [failed](bugs/bug-long-order-refused-running-playlists.md), and pages of runs are not built.

## Salvage

Without a salt, any block could start a record, so all salvaged segments were equally doubtful, and a rebuilt catalog had to accept all or none. But a record that follows the file header, a valid
tag or another such record is no payload, if its length is that of its frames: a payload can imitate the CRC of a shorter segment, and not those lengths. Only the segments after a break in that
chain stay doubtful. A rebuilt catalog states them as missing, without committing anything, since a gap in a forged generation would make every later broadcast late.

## What the stricter test found

It now allows a second position only for the late fill of a gap, and checks each deletion against its cause: the age, a store above its size, or a request. In 2 of 1,440 runs a segment got
a second position as a late gap. The listing had read the gap, lost the race for the order, and adopted one that had the bytes. Two further failures were the test's own: it sampled no sizes in its last phase.

The next 10,080 runs had nine failures. Five were one bug of the new rule for two sites: while the proposer's disk was stalled, the other member's promise alone was a read quorum, and the round
restored that member's shorter order. A round now needs the proposer's own promise. In three, a segment that was uploaded after an expired successor was deleted with it, as a trim point demands, and
the test now dates it by that successor. One expired nothing.
Another 10,080 runs broke no rule. In one, the last listing did not end a broadcast that was first committed between its two reads, which it must not; the test now lists twice.

## What cannot be decided

In each case two executions look the same to the node that must answer.

| Case | The two executions | What the product does |
| --- | --- | --- |
| One of two sites is cut off and removed with `--force` | The other site has failed, or it has replaced this one and acknowledged more. No message arrives in either. A lease would end both alike, and with it the replay after a site's failure. | Answers, as the durability promise demands for the first. Without `--force` the second cannot occur: refusing the change while a site is absent left the time in which it still seems reachable, so the change waits until both have stored its announcement. |
| One member of three is down, and another restarts | The restarted disk is intact, or it is a snapshot from before a commit that only it and the absent member had. The third member saw that commit in neither. 0.3.1 answered both, the second wrongly. | Refuses without the partial option. For a long absence, the two could promise each other to count no vote of the third, so that either has every commit. That is not built: if one of them then fails, the other and the returned third commit nothing. |
| One of two sites does not reach the registrar's | That site has failed, or it runs and commits further positions. | Serves its own positions, with a header. A 503 would end the replay after a site's failure, and further positions of its own would fork the order. |
| The registrar of two sites loses its disk after a partition | It had served further positions alone, or none. Only that disk had them. | Continues from the other member's order. Serving only the positions of both would stop every new broadcast's playlist while the other site is down. |
| A node is down during a deletion | Its spool or its recovered recordings have media of the broadcast, or it has none. An edge writes those while it reaches no catalog, so no other node knows. | Names it as pending. Replay has ended by then. |
| A store of 0.3.0 was renumbered before the upgrade | Store 5 became store 3; or store 5 was removed with a segment, and store 3 has one that it could not register. That index marks no segments, and a disk does not have its node's id. | Refuses without the partial option. Two tests build both histories. |
| A salvaged segment after a break, without salt and catalog | A short damaged record precedes an intact one, or a long one has these bytes in its payload. | States it as missing, and serves it only with the partial option. |
| A playlist before any member of the shard is upgraded, or at an f418d12 edge | A hole in the recording is permanent, or an upload will fill it. Only stored state tells a later listing which one an earlier listing assumed: no member can store it, and that release reads none. | Orders it as that release does. Refusing, or stopping at each hole, would end HLS during each upgrade. |
| A damaged value in a database of 0.2.0 | The value was written so, or changed into another valid one. That release stored nothing redundant. | Adopts it, and has a checksum from then on. |

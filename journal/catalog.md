# One committed catalog

## Problem

The extent index knew which stores might hold an extent. Everything else was inferred at each listing: whether the list was complete (repair reports, refill tracking,
listing checks), whether a broadcast had ended (timeouts, interrupted broadcasts) and which number an entry had (pins, checkpoints). Twenty known issues lost media or answered
wrongly, and the entries in [bugs/](bugs/) show each patch opening the next case. [docs/internals/catalog.md](../docs/internals/catalog.md) describes the result.

## Options for the protocol

None but the last was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Raft or Multi-Paxos for each shard | Simple state machine, but two sites need a read quorum of one, a leader adds a hop to each acknowledgement, and any change of the topology at a full stop needs a reconfiguration protocol. |
| A ledger for each session, whose writer assigns positions | One round trip. But the order of ledgers needs consensus as well, repair and migration commit in arbitrary order and would scramble the playlist for good, and a native upload is acknowledged before its predecessor. |
| Positions derived from the ids, without consensus | Closing a run races with a reader that has seen one more entry. The fix is a fence, which is consensus again. |
| **Mergeable facts, and one Paxos register for the order, written by the first reader** | **Chosen.** A replica only merges, so catching up, a change of members and the migration are the same operation. The write path keeps its one round trip. A recording that nobody has watched stays in id order. |

Edges do not propose themselves: 90 of them polling one playlist over 350 ms would preempt each other. They send the proposal to the first member, which batches.

Bytes under an id could have been "first write wins" at each replica. A reader of two members then cannot tell the acknowledged version from a refused one, so entries have ballots.
The first session owns the lowest, and pays nothing.

## What failed

| Attempt | What showed it | Change |
| --- | --- | --- |
| A member waits 2 s after its boot, so that its old votes expire, as the index did | Two end-to-end tests restart a site, wait for repair, and kill the next. Repair took under 2 s, so the quorum was gone for good. The index had hidden this by asking every store. | Votes name the recent boots of the other members, and a member catches up in one round trip. |
| 16 shards for each region, on nodes chosen by hash in the cell's sites | Adding a node to two sites replaced two members at once. With one member that had missed the reload, acknowledgements stopped for 40 s. | A shard has its cell's members. Spreading needs a committed shard map that moves one member at a time. |
| After a restart of all members, every store but one region's must answer | Two sites that were lost and repaired long before made every listing fail. | A quorum that has kept its disks and its members suffices. |
| Only a member that had the history at its boot has kept its disk | `RandomLossSequenceTest`: one member returned with its disk and one without, while other sites were lost for good. The third had run since the founding, and did not count. When it failed, listings did too. | A settled member counts. Of 204 seeds two still fail, by the test's expectations: in 22 a quorum has lost its disks and the listing is refused, and in 80 an unacknowledged segment is stated as missing. With the stricter listings of 0.5.0, 14 of 300 seeds failed by a refusal; in the six that we traced, a quorum of the members had been down at once. A copy that then used the partial option replayed every acknowledged segment in 1,195 of 1,200 seeds, and stopped at an unacknowledged missing segment in the other five. |
| Healthy means that every shard votes | The first of two sites never became healthy. Then the opposite, "no pull is in progress", let a simulated site fail before a member had caught up, in 1 of 400 seeds. That cause is inferred, since the seed's trace had changed. | Unhealthy while enough members are reachable. |
| A skipped index is only a discontinuity | An independent test: segment 2 of 5 was never uploaded, and the replay exited with 0. | Holes become gaps. |
| A gap gets its position at once | A resumed publisher uploaded all of them again, and the playlist had gaps and a late part. | A gap is awaited like a hole. That also lets a spooled segment be stated as a gap. |
| A listing that loses the race adopts the winner's order | It was finished without entries that it had not read. The simulator's checker and `CatalogProtocolTest` found it independently, the latter in 1 of 576 runs. | It reads them. |
| Members with equally many entries have the same entries; a position always has its entry | Once holes were gaps, `CatalogProtocolTest` failed in 5 of about 680 runs: a member had a gap where another had bytes, or one of two members had lost its disk with entries that it had accepted alone. The playlist shrank, or never ended. | Members are compared by a digest, and a position without an entry becomes a gap. One of the next 1,152 runs then showed a lone member's order outlasting a trim; such positions are removed. |
| The entries are written back page by page before the order | 65,536 segments took 10.1 s to list, against a limit of 2.56 s. | Only those that a quorum may lack, in parallel. |
| `std::map` and sequential lookups for long listings | 40 playlists of 129,600 segments: 31 s against 36 s, one run each on a loaded machine. f418d12 takes 16 s. | Reverted. The cost is in reading the whole record from three members; a revision number and a cache at the edge should remove it. |

## Figures

Each of three mutations fails `CatalogProtocolTest` in 4 to 8 of its 12 seeds: ignoring promises, voting without catching up, and serving positions without a commit. Ignoring the recent boots fails
only `VoteDoesNotOutliveVoterDiskWithinTheVoteTimeout`.

`zephyr run scenarios/steady.toml` on four cores of a loaded machine: 1,186 segments acknowledged, p99 619 ms.

## Later changes

This version kept its entries in memory, in one shard for each region. See [the catalog on disk](catalog-on-disk.md), [its shards](catalog-shards.md) and [long listings](storage-scale.md#long-listings).

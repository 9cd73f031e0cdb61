# Deleting only after a commit

## Problem

Each store deleted by its own policy, and told the index and the other holders afterward. Everything else had to infer from tombstones, expiry counts, released
holders and the marking node's uptime whether an absent copy was deleted or lost. `journal/bugs/` has more than ten entries on those inferences, and wrong answers remained.
A restored disk also brought deleted recordings back, and a small store silently reduced acknowledged recordings to one copy.

## Design

A copy is erased below a committed trim point, or after the catalog has enough other copies. So a missing copy above the trim point is a loss, always.
The options below were compared by argument and by the existing tests, not by measurement.

**One point per stream, or a flag per segment?** Flags would keep the old meaning, in which a store deletes only its own extents. But they leave holes in
playlists, and must be kept for ever or compacted into a point anyway. The point's price is that a trim also deletes the stream's earlier segments at other stores.
So `Trimmer` reads them all and checks the policy of each of their holders.

Two traps of a point were found by reading, before any test. The id of an incomplete segment has high index bits, so a point above it would delete its
running broadcast; points are therefore complete ids. And a salvaged record may be a forgery inside a payload, with any generation; a point above it would
delete the stream's future. Only segments that the catalog has can set a point.

**Holders with different policies.**

| Option | Result |
| --- | --- |
| The first holder trims | A small cache node deletes what an archive node was configured to keep. |
| The first holder erases only its own copy, as before | Acknowledged recordings with one copy, and a second kind of deletion to infer. |
| All holders vote | One absent holder stops every full store. |
| **Move the copy; if no store takes it, trim only what every holder's policy allows; otherwise keep it** | Chosen. A full store then refuses writes, which can be undone; a deletion cannot. |

A holder with any size limit allows a trim by size. Otherwise two full stores would wait for each other. So where no move is possible, the smaller limit applies to both.

**Where policies are kept.** In each catalog entry, they would double the commits, because the ingest node does not know the second holder's policy; and a
maximum never falls when an operator lowers a limit. Asking at the time of the trim fails for an absent holder. Each node therefore asks each other node once per boot, and keeps the answer on disk.

**Two holders that move at once** could each count on the other's copy. A store marks the extent before it asks, and a marked copy does not count, so at least one sees the other's mark.

**Moves between full stores.** Any store with slightly older data would accept an extent, so each would be copied several times just before its
deletion. A full target must keep data 12.5% older. The figure is a guess, and has not been measured.

**Every member restored from one backup.** The trim points since the backup are gone, and so are the copies, so listings report a loss. I first rejected keeping trim
points at the stores, as the tombstone again, and built this instead: a member trims an extent that every holder states it lacks, once its age plus the member's
downtime by the wall clock has expired. It failed `StatesNoLossIfTheIngestNodeIsRestoredWithTheMembers`, because a listing just after a holder's return precedes the sweep, and it
did nothing for trims by size or on request. Reading the lister then showed the same fault without any restore: it reads the catalog, a trim commits, and the holders then lack the segments.
So each store keeps the last point that it applied for 65,536 streams, and states it in its answers. Unlike a tombstone it is a committed fact, which every reader merges by maximum.

**A move during a listing.** The same race without a trim: the listing reads the holders, the only copy moves, and the old holder lacks it.
A grace period before the erasure would only make that rarer, and would hold a full store above its limit. The listing instead repeats its lookup until two probes agree on what is absent.

## Repair

The repairer also reported deletions and corrected ages, in 772 lines. It is now three parts, of which the evictor shares two: `verify_extent`, `copy_extent` and the schedule.
Repair reports and refill tracking existed only to prove a listing complete without a quorum, which the catalog does not attempt.

A loss is not committed. Holders only grow, and a store that has a transient read error or returns after a week makes a lost segment playable again. A listing finds it by asking the holders.

# Replay after repaired losses, and segments with one copy

## Problem

A listing failed whenever two holders of one extent in different regions were silent. Holder sets
only grow, so after two repaired losses a stream with two live copies answered 503 for good. A seeded
test that fails one site at a time failed on all of 12 seeds, and showed that this was one of four
causes:

1. Replaced holders stay in the entry.
2. Repair needed an index quorum, and two permanent losses end the quorum of a cell of three.
3. An entry can have no data: its ingest node died between registering and writing. Nobody repairs it.
4. An entry outlives its expired extent by 18 h. Nobody repairs that either.

## Options

Only the last was built; the others were rejected by counterexample.

| Option | Why not |
| --- | --- |
| Fail only if an extent has no answering holder | An extent can have several pairs of stores, so a double fault would silently shorten a replay. Causes 3 and 4 remain. |
| Repair retires the lost holder | A retired holder can return and get new segments, so retirement needs versions. Causes 3 and 4 have nobody to retire them. |
| Ignore holders that have been absent for long | A restarted edge does not know for how long, and time does not prove that repair ran. |
| Record every local segment in the index | An unacknowledged single copy on a dead node would hide the whole stream. |
| **Record which segments were seen in two regions, and the expiry** | 16 bytes and a flag that merge by union; about four index writes for each extent instead of one. |

A listing now fails only if such a segment is really missing. Holders report the segments 15 s after
the last write. To cover that time, the ingest node reports the first durable segment of each pair:
if both stores die, at least that one is missing. The acknowledgement does not wait for this, because
that would add a round trip to the first segment of each broadcast.

Without a quorum nothing proves a listing complete: the last two of nine sites look like the small
side of a partition. History tells them apart, since the far side of a partition leaves the view at
once. An edge that restarted has no history, and at first trusted the stores, which shortened replays on the
small side. It now takes their word on who left together. Storing the history was rejected: a node that was down during
two repaired losses would answer 503 for good. If every node has restarted, the listing is served, unless the edge has seen no other site.

The test passes 400 seeds, on 4 to 20 sites, with up to 30 losses each.

## Acknowledged before marked

Six of 10,000 campaign seeds then listed a stream without an acknowledged segment. In each, both
holders were silent and the segment had no mark. The first segment of a pair is no reliable witness:
a repeated upload or repair copies it to a third store, its mark is sent once and can be lost, and a
new pair of known holders gets none.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 6487, 7647, 7875 | The holders left together, and the marks were trusted. | Such a pair fails the listing, whatever the marks say. |
| 2159 | They left 3 s apart, and the survivor marked only segments that it saw in two regions. | A holder marks its earlier segments when another one leaves. |
| 5969 | No quorum; they left 1.8 s apart, which counted as repaired, although repair waits 3 s. | "Together" is 3/4 of `replacement_delay`, not at most 2 s. |
| 8547 | Every node restarted; no quorum, and no history of departures. | An edge without a quorum awaits unseen holders for `replacement_delay`. |
| 6255, 9255 (next run) | A restarted edge without a quorum had a stale record, or none, and had seen some other site. | It awaits any unseen store for `replacement_delay`, not only the record's holders. |

That narrowed the fault and was no proof: a listing still omitted an unmarked segment at an edge that never saw the
holders leave, as a unit test showed.

## Marking before acknowledging

The acknowledgement now waits for the segment's mark. With an index quorum, two unreachable holders can then hide nothing. That
deleted the witness segment, the holders' marks at a departure and two of the listing's rules.

| Option | Why not |
| --- | --- |
| Mark in parallel with the copies, or a window of segments ahead | Marks of segments that never existed would fail listings for good after a repaired loss. Voiding them needs a fence against an ingest node that was only paused. |
| Each store opens and closes its share of an extent | Five index writes for each extent instead of 129, but a version for each holder that must survive the loss of its disk. |
| Vote for a mark from memory | The holders' verifications would still sync it every 7.5 s, and a restart of the whole cell would lose the newest marks. |

Failing the listing as soon as *one* holder of a missing segment is silent would also cover a destroyed copy beside an unreachable
one. It was built, and campaign seed 11 refuted it: after both copies of one segment had been destroyed, a later failure of one site
hid all the stream's other segments, which breaks `durability`.

The cost is a round trip to the cell for each acknowledgement, and about 31,000 marks per second at each member at the
design load (calculated). Keyed by extent, each mark would dirty its own LMDB page among 50 million entries. The marks are
therefore keyed by a serial number, so the 62,000 growing extents of a cell share about 1,100 pages.

## One copy

Segments waited in memory for a second region, and beyond 1 GiB new ones were dropped before their
local write. Now the repairer adopts a segment once its local copy is synced, at one bit of memory.
Reloading the segments in the replicator would have been a second copying mechanism, racing with
repair. Inventories named only indexes, which would have acknowledged different bytes under one id,
so they now carry checksums.

1.33 GB in 100 segments, with the only other region down, one run each:

| | Stored | Peak memory | Acknowledgement webhooks after the region returned |
| --- | --- | --- | --- |
| Before | 80 | 1,275 MB | 0, because the session had ended |
| After | 100 | 127 MB | 100, after 11 s on a 1 Gbit/s link |

When no store has room, a segment still waits in memory, because an operator may free space. The
first loss would come 45 minutes later for one stream, so the webhook `segment.store_failed` is sent
at once and `segment.lost` separately.

# Deleting one broadcast, and knowing that it is gone

## Problem

A backend must delete a user's recordings and learn when that is done. The [trim point](trim-points.md) deletes only a prefix of a stream, and its request had no confirmation from the stores.
It also left the spool and the journal alone, and let the rest of a running broadcast be recorded, so a stop followed by a deletion kept the segments that were still in transit.

The options were compared by argument and by tests.

## What is committed

| Option | Verdict |
| --- | --- |
| A trim point only | Deleting the newest broadcast would delete all earlier ones. |
| A flag on each entry | Misses the segments that arrive later, and rewrites 130,000 entries for 72 h. |
| Remove the broadcast's positions from the order | Renumbers the later entries under every player that reloads. |
| Every deletion at every node, as revocations are | Survives any restore but a total one. But it is only eventually consistent, and grows with all deletions of the network. |
| **A flag on the broadcast; a trim point at the next generation for "all"** | One merge. Every read of an extent already returns its broadcast, so `is_trimmed` covers both, and no reader changes. |

A deletion covers a whole broadcast, its future included. A trim point must not pass the last broadcast, or it would delete the next ones. The catalog does not know a broadcast in its first 2 s, so
the nodes report the highest generation that they hold, and the request commits once more if that is higher.

## What "erased" means

A store that confirms can still get a copy that was in transit. A second round of confirmations would only make that rarer, so each node keeps the deletion in memory and discards such a write.
It answers `OK` to an ingest node, which then learns of the deletion from its commit; a refusal would make it try every store and finally the spool.

The journal was the surprise. Its files are shared, and one idle publisher keeps a file with all other streams' frames. The erasure overwrites those records with padding records, which the
[checkpoints](frame-journal.md#damaged-records) make safe. Hole punching was not synced either; the confirmation now follows a sync of each file.

Erasing a record took about 4 ms on a busy disk, on the thread that also writes new segments. Retention erases 128 at a time, but a request for 72 h would have blocked a store's writes for 9 minutes.
A batch now erases 16 records, plus two for each write in it, so that retention still keeps up.

The entries of a deleted broadcast stay in the catalog until retention passes them, because the order refers to them. The count of unreachable segments read entries without their broadcast,
and would have kept a dead holder from being removed.

## Limiting the regions

Repair works without the catalog's quorum, so a limit that only the catalog had would be broken exactly when nodes fail. A record header has no room for names. So each chunk carries the limit,
each store keeps it in its metadata, and the catalog has a copy for a store that loses that.

The usual limit is one region, in which "two regions" can never hold. Keeping one copy would have meant a permanent alert, so two sites of the region get the copies.
The first version also acknowledged such a segment, which narrowed the promise that an acknowledged one survives the loss of a region. The publisher now only learns that it is stored.

## Downloads

| Option | Verdict |
| --- | --- |
| A plain MP4 file with its index first | Needs every sample's size before the first byte, so the recording is read twice. |
| The index last | Does not play while it loads, and the index of 12 h is about 40 MB for each download. |
| **The playlist's own fragments behind one header** | The same timeline, silence and held pictures as the replay. 16 segments are fetched in parallel, because one at a time would cost a round trip for every 2 s. |

A failure after the header cannot change the status, so the body is chunked and the last chunk is withheld.

# A journal for open segments

**Problem.** A kill of the edge lost the open segment of an RTMP, SRT or WHIP publisher, up to 6 s, and each complete one that no store had synced, up to 5 s more.
Those publishers keep nothing, so the frames were irreplaceable. [The spool](spool.md) had left them out because they double the disk writes.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Rewrite a spool file every 500 ms, as for held frames | 2.5 times the bytes, and two syncs for each stream and rewrite: 4,000 syncs a second for 1,000 streams. |
| Shorter segments | Changes every playlist, and multiplies the catalog's entries. |
| Records in the segment log | No second thread, but older releases read that format, and a hole would be punched for each record. |
| One log that is rewritten with the live frames at each rotation | No bookkeeping for files, but the frames of all pending segments stay in memory twice. |
| **One append-only log, whose files are deleted when their segments are released** | Five syncs a second for any number of streams, and the bytes once. Frames are passed by reference, and encoded on the spool's thread. |

**Which id a restored prefix gets.** The incomplete id of a native publisher's truncated segment could never conflict, but such a segment is never durable, and there is no
such id from attempt 64 on. The edge chooses these boundaries, so any prefix is a valid segment, and it gets the segment's own id. If the whole one was stored, the store or the catalog refuses the prefix.
So a release record is only an optimization and needs no sync, and files can be deleted in any order: an idle publisher keeps its own file, and no later one.

**A prefix must not hide a loss.** If the disk fills inside a segment, that segment becomes a gap, and its prefix would fill the gap after a crash. The journal therefore
releases a segment when the spool has tried to write it, whatever the result. A crash between the two can still store the prefix; the ledger then keeps its count, since the duration is shorter.

**Result.** `CrashLosesOnlyTheFramesSinceTheLastSync` kills the edge at a random frame, after lapses, with full or unreachable stores and with a seal in between. In 20 seeds it loses at most the frames of the last
200 ms. The control thread adds up to 250 ms before that. `test_killed_edge_replays_its_open_segment` compares every picture after a SIGKILL. Frames that arrived since the last sync remain
exposed: these protocols have no acknowledgement that an encoder would wait for, so no interval closes that window.

## Damaged records

**Problem.** The first reader took every invalid record for a torn tail. One flipped bit lost the later frames of all streams in that file, and only the log said so.
Finding the next record is half of the fix. The other half is to know what is missing, when the damaged header was the only mention of a segment's last frames.

| Option | Verdict |
| --- | --- |
| Skip by the length field | Fails if the length is damaged, and can then land inside a payload that a publisher has chosen. |
| Fixed blocks with fragments, as in LevelDB | Safe against payloads, but a damaged block loses the records of all streams in it, and names none. |
| Infer a loss from a hole in the frame indexes | Misses a segment's last record. And a hole is normal: the first file of a released segment is deleted before its second. |
| **A salt as the marker of each record, and a checkpoint of all open segments after each sync** | The salt is in the file's name, so no damaged byte loses it. The checksum covers the offset, so a payload with a copy of the journal is ignored too. A checkpoint takes about 60 bytes for each open segment. |

The checkpoint is written after the sync. Inside the batch, a power failure could keep it and tear a record, which would turn an intact prefix into a gap. A header with the synced size tells a torn
tail from a damaged one. Files can no longer be deleted in any order: a stale checkpoint in an idle publisher's file would list released segments as missing, so the last checkpoint's file stays, and a sync precedes a deletion.

The intact frames of a damaged segment are not replayed. Under the segment's id they would hide the loss, and under its incomplete id they would never be durable and give no `EXT-X-GAP`.
`DamagedJournalTest` changes every byte of a journal in turn, and then random ranges and tails: each intact record is restored, each loss is reported, and no single byte reports an intact segment.

## A missing newest file

A later file's checkpoint revealed the loss of an earlier file, but nothing revealed that of the newest.

| Option | Verdict |
| --- | --- |
| An empty marker file for each journal file | Not built: it reports a loss without naming the segments, so a prefix from an earlier file would be replayed as whole. |
| One copy of the newest checkpoint | Not built: after a power failure it can be older than the files, and it needs a sync before each deletion to tell a loss from a release. |
| **A copy of the last checkpoint and the later releases for each file, in another directory** | Chosen. It is read only in place of its missing file, so its order is that of the files, and it needs no sync of its own. |

The copy is deleted before its file, which costs one sync of a directory for each deletion. Deleting both directories is the loss of that part of the disk, and is not detected.

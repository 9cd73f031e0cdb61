# The spool

**Problem.** Three kinds of received media were only in memory: frames without a lease, frames before a claim, and segments that no store accepted.
`KnownIssueRecordsHeldFramesAfterTwoTakeovers` showed the first kind being dropped for lack of proof. With default settings and full disks, a broadcast of 24 s
replayed as 4 of 12 segments with `EXT-X-ENDLIST`, and after a restart `zephyr status` said "0 lost".

Only the last option of each table was built; the others were rejected on paper.

| Unit of the spool | Verdict |
| --- | --- |
| A second segment log | Its records have no epoch or state, it costs two threads and 16 MiB of buffers, and no offline tool can delete from it. |
| A queue of frames before the segmenter | It changes no boundary. But it needs a new file format, live frames must queue behind its drain, and a restart must reproduce the segmentation. |
| One file per encoded segment, with the state in its name | Proof and recovery are renames, and the export reuses the segment parser. The open segment is rewritten every 500 ms, about 2.5 times the bytes, during a lapse only. |

| The segment in which a lapse starts | Verdict |
| --- | --- |
| Spool it whole | Its admitted frames would wait for a proof that a lost cell never gives. |
| End it at once | Every short lapse would leave a segment without a keyframe, and the recovered recording would not decode up to its first one. |
| End it after 500 ms, and spool a copy as context | Short lapses change nothing. The property test checks that each recovered recording starts with a keyframe. |

**Two takeovers.** Replaying those frames needs each name's history of epochs at the registrars, with times that outlast a boot. The frames are now
kept without that proof, so the test asserts that each frame is in the broadcast or in the recovered recording. After a restart of the edge, all arrival
times are "before the boot": the query then proves all frames or none.

**Room.** The spool shares the stores' disk, and the local store is the first choice for a segment. With the stores' threshold, the spool could never
take a refused segment. It therefore uses half of `min_free_bytes`.

**Counting on a full disk.** The metadata store cannot commit on a full disk, and a killed process writes nothing. The ledger is preallocated, and
counts a segment as lost while only memory has it. The error is an overcount if the process dies within one write after a store has taken such a segment.

**Gaps.** The first design let the gap take its position at once. A disk that had room again a second later would then have left a gap in every playlist. A spooled
segment now delays later positions and the seal instead. With full catalog disks no gap can be committed, and the replay would look like a running broadcast, so
the ingest node names such gaps in its answer to a listing.

**Wrong guess.** An overflowing segment that returned to the spool freed its slot at once, so full stores would have made the queue reread the whole spool in a loop. It now pauses for 1 s.

**The listing checker** found one bug in its first 32 seeds, in 5 of them. A listing that lost the race for the order adopted the winner's order, whose last entries it had not read. Its timeline
ended early and was marked as finished, so a player got `EXT-X-ENDLIST` before the last segment. In 2 of the next 400 seeds the same race hid an acknowledged late part, so such a listing now reads the missing entries. Two of its first rules were too strict: an expired segment can lose its position just before its entry,
and a listing that flags its order as provisional promises no positions.

One retention seed left a native publisher uploading a segment below the trim point for ever. Acknowledging it fixed the seed, but an acknowledgement must mean
two synced copies, so that was undone; the protocol needs a message that releases a segment.

**Not spooled.** The frames of a native publisher that keeps its own segments, which would make a recovered duplicate at each failover.

## Gaps of a publisher that resumes

A chaos run (all disks full, then the ingest site killed) listed segments as `EXT-X-GAP` and again after the end, although the resumed publisher had uploaded them.
The gap, committed at the refusal, got its position as soon as the edge that awaited the segment was gone. Committing no gap for a native publisher would hide
the loss when the publisher fails too. The gap stays, and waits for its position as a missing upload does. The dead edge's count of lost segments included it, until the ledger kept its committed gaps and compared them with the catalog: at each boot, and every 30 s until the seal.

## Uploads below the trim point

Such a segment can never be acknowledged, so its publisher repeated it for ever. A new message would leave released clients in that loop. They already drop a segment at
`segment_stored` without reporting it as durable, whatever the number of regions, so the edge sends that.

## Deleting recovered recordings on request

A committed fact would also reach absent nodes and restored disks. The trim point cannot be that fact: it also rises by size, which would delete media that an operator has not seen, and it
does not order generation 0. The request instead goes to every node, and fails with the names of those that have not confirmed.

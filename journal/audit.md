# The independent audit

## Problem

The testbed's checker and the client library were written with the product. If they share a wrong
assumption with the relay, every scenario passes. The audit's author wrote none of the product and
read neither `src/testbed` nor `src/client`. The promises that it checks are the five of the brief,
the two session rules of `docs/sessions.md`, "each sequence number once, as a frame or a gap"
(`docs/native-protocol.md`), rising FLV timestamps and `onGap` (`docs/clients.md`), and complete
listings (`docs/storage.md`).

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Clock error | Synchronize the client machines and state a bound; or keep each stream on one machine | One process per stream. The error is zero, each stream's record is checked alone, and no record leaves its machine (about 500 MB each). The cost: every client is 2 ms from every edge, so the last mile is not audited. |
| Who reports identity | Trust `(epoch, sequence)`; or put the session and index in the payload | Both, checked against each other. FLV has no sequence numbers, and a relay that numbered frames wrongly would pass the first. |
| The native deadline | Judge what the edge sends; or what a client presents | What a client presents after the documented 490 ms check on the edge's ingest time, measured from the true send time. That tests the ingest time's honesty across hops. FLV is judged as sent. |
| RTMP acceptance | `Publish.Start`; or the first frame at any viewer | The first frame. It is a later time, so the rule is weaker by one path delay, but it needs no knowledge of when the edge claims. |
| Fault times | Log them on each machine; or derive them from the seed | The seed. Each machine notes when the round starts, within 1 s of the others, and the checker widens each fault by that. |
| A stale disk | Copy the directory; or hard-link the segment logs | Links, taken while the relay is down. A copy of 1 GB would have lasted longer than the fault. |

## Wrong guesses

- The first publisher closed its connection as soon as its edge was silent, as a good client does.
  The count of frames sent after a takeover was 0, so the exclusivity rule could not have failed.
  Now a failed session keeps sending for 10 s, and the report prints that count.
- The tests of the checker found two bugs in it: a falling timestamp hid a reordering, and an old
  session's last frame can arrive after the new acceptance, which made a switch look like a stall.
- Two facts needed for backfill were not in the documents: the stream id (the first 8 bytes of the
  name's SHA-256) and the segment's duration (the span plus one mean frame interval).

## Runs and violations

`docs/guarantees.md` has the setup and the figures of the last two runs. The first, of 11 minutes on
`c7e428d` (topology seed 31, fault seed 311), checked 3.4 million frames and 7,637 segments. No run
found a violation of order, exclusivity or durability. Both findings were about keyframes: frames
kept flowing, but the viewer could not use them.

| | RTMP's first keyframe expired | A keyframe request was lost |
| --- | --- | --- |
| Promise | Follow a reconnect within 2 s | No stall over 1 s |
| Seen | 4 of 151 RTMP sessions, 11 viewers, 2.14 to 2.53 s | 3 viewers in 24 minutes: 1.001, 1.05 and 1.77 s |
| Record | `Publish.Start`, a keyframe, about 400 ms without acceptance, then gaps until the next keyframe 2 s later | The viewer's edge is killed; it resumes elsewhere within 160 ms with a gap of 1 or 2 frames and requests a keyframe; the publisher gets no request |
| Cause | The claim began at the first media, so the keyframe aged while the claim waited for round trips or a dead edge's lease | From reading the code, not from a trace: a request was sent once, to a directory parent that had just died, and the report to the new parent omitted it |
| Fix | `09a0f4a`: a ping is the client's round trip, and `Publish.Start` follows the acceptance | `5e2a46d`: repeat a recent request to a new parent |
| Afterwards | 0 of 603 RTMP sessions; slowest reconnect 0.94 s | None in 16 minutes with over 40 kills |

The second result is weak evidence by itself: the old code had 3 cases in about 40 kills. The
regression test in `tests/directory` is the stronger one. The audit's viewer requests a keyframe once
per gap; a client that repeated its request would have hidden this bug, and it was left as it is.

## Not done

- A full 30 minutes of every fault on `5e2a46d`: the fix came 20 minutes into the last long run.
- Memory over an hour. Every relay restarts at least once in 10 minutes, so the samples (77 MiB at
  most) show no fast growth and say nothing about a slow leak.
- Audio, clock drift, a slow last mile, and load near a relay's capacity.

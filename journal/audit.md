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

# A failover stalls viewers for over 1 s if the client is 150 ms from its edges

**Found by** independent testing of client histories.

**Symptom.** With a round trip of 150 ms, an edge's failure stalls viewers for 1.15 to 1.4 s over TCP, and 1.04 to 1.09 s over QUIC. With 50 ms it is 0.55 s.

**Cause.** Five or more round trips follow each other: the unanswered ping, the probe of another edge, the wait that tells a failed edge from
an ended stall of the access link, the claim, and the keyframe's slow start.

**Tried.** Without the round trip of that wait, the stalls over TCP were 1.06 to 1.10 s in three runs, against 1.15 to 1.28 s. That misses the bound too, and
would end a session after a stall of the access link whenever another edge answers first, so we did not keep it.

**Test.** `distant_client_failover_stalls`, expected to fail.

**Fixed** by [session resumption](../session-resumption.md) and the changes beside it. Its script is now a plain assertion.

**Remainder.** One run of the whole test suite measured 1.03 s. In 60 runs each, side by side, d6d3aded and dddcd985 both gave 0.89 to 0.96 s, so the margin is one picture and has not changed. A packet trace then gave these times after the edge's hang, in ms:

| Step | Before | After |
| --- | --- | --- |
| The last heartbeat arrives | 55 | 59 |
| The next is overdue; SYN to the next edge | 197 | 201 |
| Connected; padding | 348 | 351 |
| The edge has failed | 470 | 374 |
| The claim leaves | 498 | 375 |
| Accepted | 660 | 528 |
| The keyframe of 68 KB reaches the viewer | 912 | 830 |

Three waits were needless:

- The silence timeout added the whole round trip, which only a ping needs. Heartbeats arrive every 60 ms at any distance.
- The padding filled the initial window, so the claim waited for its acknowledgement. It is smaller now, and no second one follows within a round trip.
- Any other message after the last heartbeat, such as a pong or a segment's acknowledgement, cancelled the wait for the next one. A ping then found the silence 120 ms later. That fits the run with 1.03 s, which was not recorded.

**Result.** Ten runs each, side by side on four cores: 0.89 to 0.96 s before, and 0.81 to 0.88 s after. The script is unchanged.

**Cost.** A distant publisher leaves an edge that pauses for 250 to 350 ms, as a near one always did.

**UDP.** Independent testing found that the change had missed the default transport, where any datagram still cancelled the wait for a heartbeat. With a round trip of 240 ms, viewers stalled for 1.12 to 1.16 s, and now for 0.90 to 0.95 s.
A series needs three heartbeats now, so that a ping and a single picture start none.

**Open.** The stall is about 300 ms plus 2.5 round trips: the probe, the claim, and the first frame's way. At 350 ms it is 1.23 s (`intercontinental_publisher_stalls_viewers`, expected to fail).
Over TCP at 240 ms, two of twelve streams stalled for a further round trip after their acceptance. We suspect the upload of their backlog, which can fill the window ahead of the first audio frame.

**Not built.** Frames that follow the claim before its acceptance would save one more round trip, but an edge would have to buffer the media of an unaccepted client, which it refuses today.

**Tests.** `DistantPublisherTest`.

# Gaps at the start and the end of a session

**Problem.** A missing frame is revealed by a later one, and a session's last frames have none. At the
other end, a joining node took frames from before its join for lost.

## The last frames

`benchmarks/storage/recording.toml` on `13d698c` lost 14 viewer-frames when its 1,100 publishers stopped
together, and broke `deadline`. In the history, each unreported frame was the last of its stream. Only
the end notice revealed such a loss, and a recorded publisher closes its session after its last
acknowledgement, which took up to a second or more. Its viewers had left by then.

| Cause | Fix | Test |
| --- | --- | --- |
| The session stays open after its last frame | An expiry notice after 500 ms without a frame | `ReportsExpiredLastFramesOfAnOpenSession` |
| The one end notice expired in a stalled transit node (25 cases at 1,000 nodes) | Six expiry notices, also after the end | `ReportsLastFramesOfASessionThatEndsDuringAnOutage` |
| Frames that waited for a lease were discarded at the close, and the notice omitted them | The notice includes them | `ReportsTheLastFramesOfASessionThatClosesWithoutLeases` |
| Frames held during a lease lapse waited for the next frame or the close, and expired | They are sent at the renewal | `SendsHeldFramesWithoutWaitingForTheNextFrame` |
| The ingest node stalls or dies, and the publisher moves (12 cases at 1,000 nodes) | An estimated gap | `ReportsTheFramesThatAStalledIngestNodeNeverSent`, since removed |

With these, the next recording run reported all of its 98 lost viewer-frames, the last ones about 0.7 s
after their send. That run shared the machine with other work; the link emulator was saturated in both.

The options for the last cause were judged by reasoning; only the chosen one was built:

| Option | Assessment |
| --- | --- |
| Deliver the old node's notice when it comes | It would follow the new session's frames, which breaks the order of positions. A dead node sends none. |
| The publisher tells the new edge how many frames it sent | Exact, but RTMP, SRT and WHIP cannot, and the count would race the first keyframe to every site. |
| One frame per millisecond of silence, as for a late join | It inflates the gap counters 30 times at each site failure. |
| The recent frame rate times the silence (chosen) | Works for every protocol. It includes the time in which the publisher reconnected and sent nothing. |

A silence of under 500 ms after an end notice gets no estimate. A relay of the previous
release does not mark its end notice as final; during an upgrade, its closed sessions get an estimate too.

## Viewers that miss the notices

Notices last 3 s and go to the sites that watched at the end. With real relays, a viewer whose site was cut off
until 3.5 s after the end got `ended` and no gap (`test_isolated_edge_reports_last_frames_as_gap`). An edge that a
viewer moves to gets no notice either.

| Option; only the chosen one was built | Assessment |
| --- | --- |
| Repeat the notices for longer, or let the edge ask the ingest node | It moves the limit, and the ingest node keeps every ended session. |
| Put the end into the record, and pass it to the `FrameOrderer` | A new edge's orderer has no position; only the viewer's cursor knows what is missing. |
| Put the end into the record, and compare it with each cursor (chosen) | Registrars keep the record, and a watch fetches it after any outage. It costs 8 bytes per name, and one more record per watching site when a publisher disconnects. |

The record cannot replace the notices. They also serve an open session without frames, a superseded session, an
ingest node without a quorum, source repair of the last frames, and edges of the previous release. Those relays drop the
new field, which then reads as unknown.

SRT and WHIP counted lost frames only into the next frame's sequence number. The close now carries that count and
the incomplete frames. ffmpeg writes video PES packets without a length, so the last one of each SRT broadcast
had been dropped without a report.

## A takeover within 500 ms

The first rule made no estimate for a silence under 500 ms, on the guess that such a handover loses nothing.
Comparing the audit's viewers with each other showed otherwise: on `d747c2c`, 31 of 3,502 session changes
omitted frames that another viewer had received. 1 or 2 frames were still in flight when the new session arrived,
or a partitioned edge had delivered 9 to 16 only locally before its publisher moved.

A superseded edge sends its end notice before the next session can be accepted. The orderer now makes the estimate
whenever that notice is missing. The estimate runs to the new session's arrival, because its first frame can
be ingested before its acceptance. The cost is a gap that names unsent frames when only the notice was overtaken; a keyframe follows it
anyway. Waiting for the notice would delay every failover.

That estimate has since become a gap of unknown length, which [follows every interrupted session](bugs/bug-interrupted-session-has-no-gap.md).

## The end of a WHIP broadcast

A WHIP session whose last packets are lost sends the edge exactly what a session sends that ended earlier: `DELETE` and the DTLS alert name no
sequence number, and a sender report covers only the packets before it.

| Option | Assessment |
| --- | --- |
| A gap of unknown length after every WHIP broadcast ([chosen later](bugs/bug-whip-end-has-no-gap.md)) | It is empty on every healthy path, but no loss is unreported. |
| A gap after a silence of one audio interval | The `DELETE` takes another connection, often a new one, so that silence precedes clean ends too. |
| A gap after a silence of 475 ms (the first choice) | It misses shorter losses. |

## A gap before the first frame

`rolling-restart` showed it in over 20 of 600 joins. A new node gets a few delta frames, a hole, and then
the requested keyframe, which waits for nothing. The edge omitted a leading gap only if no frame at all had
arrived. It now omits every loss among the frames of the join's first 800 ms: none in the same run. The
audit then found one more path: a keyframe that expired at the join and was evicted before the first write.

## A gap just after the first frame

In 2 of 100 simulated ramps of 1,200 viewers over a site of seven nodes, a join lost 3 or 4 frames on a healthy
network. The packet trace showed a retransmitted keyframe, 250 ms old, among the first packets that the stream's
owner passed to the joining node; the frames after it had passed before the join. The owner now withholds
older packets, as it does for a graft. It does not after a change of the view, when a "new" receiver can be a
previous owner's and needs the replayed packets.

## A new session's lost first keyframe

The audit saw a reconnect of 2.24 s: an RTMP publisher took over while the viewers changed edges, and they missed
its first keyframe. Only keyframes carried the codec configuration, so the audio too waited for the next one.
Assuming the previous session's configuration would feed a decoder the wrong codec if the publisher had changed.
The configuration is repeated on early audio frames instead. The picture still needs a keyframe, which RTMP and SRT
cannot request.

## The wait behind a hole

A frame after a hole waited until it was 460 ms old. At 5 fps the missing frame had by then been expired
for 185 ms; at 1,000 nodes, 820 stalls exceeded 1 s only through the wait. It now ends at the missing frame's
estimated deadline. Interpolating between its neighbors would give up at once after a pause of the publisher,
so the estimate takes the least of that interval, the recent mean and 200 ms.

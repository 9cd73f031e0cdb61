# One owner for a session's timestamps

## Problem

[Timeline normalization](timeline-normalization.md) had grown into five layers: `RenditionInput`, `zephyr publish`, the library's `Publisher`,
a `ReorderedJumpFilter` in `IngestSession` and in `zephyr publish`, and the ingest node's core. A frame of `zephyr publish --rendition` passed five normalizers.
The filter ran one only to predict what the next layer would do. Three bugs lay between the layers:

- Applications of the library had no filter, so a jump stayed in their B-frames.
- `RenditionInput` matched decode times, which depend on each encoder's reordering. A pause made it skip a lower rendition with more B-frames.
- With fewer B-frames, the lower rendition was presented two frames late from the first pause or jump on.

## Options

| Option | Verdict |
| --- | --- |
| One owner in the core, for every protocol | Not built. The library's segments must equal its uploads at another edge, so it needs its own. The core would also need a timer for the hold. |
| One owner at the first place that sees all frames, and a flag that tells the core | **Chosen.** `Claim.has_timeline` costs 2 bytes. An edge of the last release ignores it and normalizes again, as before. |
| `Publisher` paces files itself, so that `zephyr publish` needs no timeline | Not built. It would add a queue and a mode to the library for one caller. For a file, the command owns the timeline and the library has none. |
| No hold: take every early presentation time for a jump | Rejected on paper. Before a real pause of a copied file, two or three pictures would be presented before the pause and out of order. |

`TimelineNormalizer` remains as the part for decode times. Readers of recordings use it too, because old segments and those of native clients without the library are stored unchanged.

`RenditionInput` now only detects resets. It takes a lower picture once the main input has reached that picture's presentation time, and computes its
composition offset from the main frame's decode time. A keyframe cannot be taken early: the frames before a closed group's keyframe are all presented before it.

## Results

| Case | Before | After |
| --- | --- | --- |
| A jump in an application's B-frames | Stays | Removed (`ReorderedJumpTest`) |
| A reset in B-frames | Not handled | Removed, at every position in a B-pyramid (`PublisherTimelineJumpTest`) |
| A lower rendition with longer reordering, and a pause | Skipped to its keyframe | 50 of 50 pictures, for 22 positions and lengths |
| One with shorter reordering | About 70 ms late | Equal presentation times, for 11 positions |

The old expected failure for the third row gave its frames no composition offsets, so its two inputs were different videos. Its successor has those of a B-pyramid.
`RelaysFramesAcrossChunkAndTimestampLimits` had passed jumps of six days only because its test core had no normalizer; the wrap now has a test with real steps.

## What cannot be decided

Let frame F arrive at time `t` with a presentation time 10 s after its decode time, and let no video follow until `t + 500 ms`. Two publishers produce exactly this:

1. A file with a real pause of 10 s, copied in real time. The next frame arrives at `t + 10 s`. F must keep its time.
2. A slow encoder whose clock has jumped. The next frame arrives at `t + 501 ms`. F must lose the 10 s.

F must be delivered before `t + 500 ms` or not at all, so no rule gives both viewers the right time. Between 250 and 500 ms it is a choice: we assume the first, the commoner case, after 250 ms, which leaves the other
half of the deadline to the path. `test_timestamp_jump_is_removed_from_presentation_times_of_b_frames[0.5]` is the second publisher, and stays an expected failure.

Three more rows of the known issues have two publishers with equal packets and arrival times up to the moment of the decision:

| Test | Publisher 1 | Publisher 2 | We assume |
| --- | --- | --- | --- |
| `RemovesJumpOfEncoderThatHasFallenBehind` | It is 5 s behind, and discards its queue. The step of 5 s is real time, and must stay. | It is 5 s behind, and its clock jumps by 5 s. The step must go. | 1, because the timestamps then match the elapsed time. |
| `KnownIssueRestoresAudioPauseWithinVideoPause` | It does not offer `abs-send-time`, and its audio pauses for 2 s while its RTP clock stands still. The pause must be inserted. | Its uplink holds the audio for 2 s, and then keeps that delay. Nothing may be inserted. | 2, until a sender report tells them apart. |
| `KnownIssueCountsFramesAfterLastReceivedPacket` | It sends one more frame, which is lost, and no later sender report arrives. | It sends no further frame. | Neither, [since](bugs/bug-whip-end-has-no-gap.md) both end with a gap of unknown length. RTP does not number frames, and has no end marker. |

The second row once covered every publisher. But `abs-send-time` tells the two apart: it advances during a pause, and not while packets queue behind the sender.
The edge now negotiates it for audio. While the video is off, it inserts the time by which the audio clock has fallen behind the send times, once that lag has been
steady for 200 ms; the lag of a sender that drains a backlog of its own falls instead. In 300 random pauses, half of them followed by a stall, the error
is under 1 ms from 500 ms after the pause, where it was the whole pause (`RestoresRandomAudioPausesWithinVideoPauseBySendTimes`).

# A timestamp jump stays in the presentation times of B-frames

Found by independent testing of the connectors. After a source clock jumps 10 s, the two or three frames that x264 has
reordered across the jump keep it in their composition offset, and players of the replay skip pictures.

Removing it in `TimelineNormalizer` was rejected on paper: those frames arrive before the decode times jump, and equal
the frames before a real pause of a file that ffmpeg copies in real time. A guess would break that commoner case.

**Fix.** `ReorderedJumpFilter` holds the frames of RTMP, SRT and `zephyr publish` from one whose presentation time is a jump, until the decode times show
which case it is, or for 250 ms. It also corrects the lower renditions, for 18 frames after the jump, since they can reorder more frames than the main one.

**Cost.** The held frames spend that time of their deadline, also before a real pause of a copied file, so a distant viewer can get them as a gap.

**Recordings: tried and reverted.** A reader has the later frames. x264 takes its decode times from the sorted presentation times, so a decode time at which no picture is presented belongs to one that has kept the jump.
Moving those pictures there repaired the replay, except near the boundaries of a segment. But independent testing twice showed that it changed correct recordings, which is worse than two misplaced pictures:

- With a variable frame rate and two intervals of 0.6 to 0.8 s before a keyframe, the replay presented that keyframe early, and the MP4 download moved 250 of 345 pictures.
- A stricter rule (`experiments/replay-presentation-jumps.patch`, with its tests) passed that case and a million random frame rates. It still moved pictures of a variable frame rate whose publisher had dropped B-frames, since those leave unused decode times too.

No release had either. Sending a correction to the recorder was not built, since a library publisher's live frames must equal its upload.

**Still open.** The jump stays if the reordering spans over 250 ms, since a longer hold would expire the frames before every real pause. [`PublisherTimeline`](../publisher-timeline.md) has since
replaced the filter, and serves the client library too.

**Test.** `test_timestamp_jump_is_removed_from_presentation_times_of_b_frames`, `test_publish_command_removes_timestamp_jump_from_b_frames`, `PublisherTimelineTest`, and the expected failure `test_replay_removes_timestamp_jump_that_outlasts_the_hold`.

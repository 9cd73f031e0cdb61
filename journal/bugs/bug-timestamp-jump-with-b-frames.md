# A timestamp jump stays in the presentation times of B-frames

Found by independent testing of the connectors. After a source clock jumps 10 s, the two or three frames that x264 has
reordered across the jump keep it in their composition offset, and players of the replay skip pictures.

Removing it in `TimelineNormalizer` was rejected on paper: those frames arrive before the decode times jump, and equal
the frames before a real pause of a file that ffmpeg copies in real time. A guess would break that commoner case.

**Fix.** `ReorderedJumpFilter` holds the frames of RTMP, SRT and `zephyr publish` from one whose presentation time is a jump, until the decode times show
which case it is, or for 250 ms. It also corrects the lower renditions, for 18 frames after the jump, since they can reorder more frames than the main one.

**Cost.** The held frames spend that time of their deadline, also before a real pause of a copied file, so a distant viewer can get them as a gap.

**Recordings.** A reader has the later frames. An encoder takes its decode times from the sorted presentation times, so a decode time at which no picture is presented belongs to one that has kept the jump,
unless the decode times make the same step. `remove_presentation_jumps` moves those pictures there, for HLS, MP4 and `zephyr replay`, also in stored recordings. It sees one segment, so a picture that is due only in the next one keeps the jump;
HLS presents that one at its segment's end. Sending a correction to the recorder was not built, since a library publisher's live frames must equal its upload.

**Still open** for live viewers. The jump stays if the reordering spans over 250 ms, since a longer hold would expire the frames before every real pause. [`PublisherTimeline`](../publisher-timeline.md) has since
replaced the filter, and serves the client library too.

**Test.** `test_timestamp_jump_is_removed_from_presentation_times_of_b_frames`, `test_publish_command_removes_timestamp_jump_from_b_frames`, `ReorderedJumpFilterTest`, `SegmentTimelineTest`, `test_replay_removes_timestamp_jump_that_outlasts_the_hold`.

# A timestamp jump stays in the presentation times of B-frames (open)

Found by independent testing of the connectors. After a source clock jumps 10 s, the two or three frames that x264 has
reordered across the jump keep it in their composition offset, and players of the replay skip pictures.

Removing it in `TimelineNormalizer` was rejected on paper: those frames arrive before the decode times jump, and equal
the frames before a real pause of a file that ffmpeg copies in real time. A guess would break that commoner case. A fix
must hold such frames until the decode times show which case it is.

**Test.** `test_timestamp_jump_is_removed_from_presentation_times_of_b_frames`, expected to fail.

# The HDR description of an Enhanced RTMP `colorInfo` packet was dropped

**Found by** independent testing of situations that users of other servers report.

**Symptom.** If only that packet stated BT.2020 and PQ, neither viewers nor the replay had them.

**Cause.** The demuxer skipped the packet type, and no frame had a field for it.

**Fix.** The packet travels in a unit of each keyframe, as timed metadata does. FLV viewers of HEVC and AV1 get it back, and MP4 has `colr`, `clli` and `mdcv`. A new field of the codec configuration was rejected: relays and stores of 0.4.0 would drop or refuse it.
mpegts.js stops at the packet, and players of H.264 may not know the enhanced form, so those get none.

**Cost.** About 500 bytes and one copy for each keyframe, unless the packet states only BT.709. A download across a change of the packet gets 422. ffmpeg's HEVC decoder still replaces the container's code points by the absent ones of the parameter sets.

**Test.** `test_color_info_reaches_viewers_and_the_replay`.

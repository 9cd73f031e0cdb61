# The HLS replay ignored the sample aspect ratio

**Found by** independent testing of situations that users of other servers report.

**Symptom.** 720x576 with a ratio of 64:45 was 30% too narrow in hls.js and in Chromium's own player.

**Cause.** The initialization segment had only the coded size.

**Fix.** It takes the ratio from the sequence parameter set of H.264 or HEVC, for the track's width and a `pasp` box. Chromium gets no box, because it would then ignore [the pixel that makes it follow a rotation](../video-orientation.md).
The parser is our own, since libavcodec states the ratio of H.264 only after decoding a picture. A download states none: the ratio can change within it, and its players read the parameter sets.

**Cost.** None.

**Tests.** `test_replay_states_the_sample_aspect_ratio`, `VideoUsabilityTest`.

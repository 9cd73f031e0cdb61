# HLS did not play AAC outside the channel configurations 1 to 7

**Found by** independent testing of the clients.

**Symptom.** hls.js in Chromium played nothing of a replay with ffmpeg's `5.1(side)`, quad, 6.1 or 7.1. In MPEG-TS, no player decoded 7.1.

**Cause.** Chromium's media source refuses the configurations 0 and 12, and an ADTS header has only 3 bits for one.

**Fix.** There, the container names a standard configuration, and each frame starts with a program config element of the real layout. Chromium's decoder
follows it, so it also plays [a change of layout](bug-hls-js-stops-at-channel-change.md) inside an MPEG-TS segment without silence.

**Cost.** About 9 bytes per audio frame.

**Still open.** Other browsers keep the silence at such a change, since we did not test their decoders. MP4 segments keep it too.

**Tests.** `test_hls_js_plays_aac_with_program_config_element`, `test_hls_js_follows_new_channel_layouts_between_keyframes`,
`HlsSegmentTest.DeclaresAacLayoutInBandOnlyWhereThePlayerNeedsIt`. `KnownIssueBrowserGetsAllAudioOfSegmentWithTwoChannelLayouts` is expected to fail.

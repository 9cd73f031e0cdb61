# The browser played 5.1 Opus as noise

Found by independent testing of clients.

**How it showed.** Of a 440 Hz tone in 5.1 Opus over Enhanced RTMP, 3% of the played energy was the tone, at five times its level, without a warning.

**Cause.** The player configured every Opus decoder for stereo and without a description, so multistream packets were decoded as one stream.

**Fix.** For a mapping family other than 0, the decoder gets the identification header and its channel count. The reproduction now measures 100%.

**Test.** `test_player_decodes_opus`.

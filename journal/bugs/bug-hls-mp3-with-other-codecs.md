# hls.js stopped at MP3 beside other codecs

Found by independent testing of the connectors.

**Symptom.** An MP3 broadcast and an AAC one played for 3.8 s of 8 s. MP3 with Opus or AV1 did not play at all.

**Cause.** hls.js derives no codec string for MP3 in MP4. From MPEG-TS it puts MP3 into an `audio/mpeg` buffer, and fails to change
that to AAC or back. A playlist cannot mix the formats, because they need different buffers.

**Fix.** Such a playlist is MP4 without the MP3: silence in the other audio codec, or no audio track. A comment in the finished playlist
names the cause. ffmpeg still gets the MP3, as does any player that selects an H.264 or HEVC broadcast with `generation=`.

**Cost.** A player other than ffmpeg that could change codecs loses that audio in the combined playlist.

**A pinned MPEG-TS playlist** cannot change its format, so hls.js failed at a later change of the audio codec. It now keeps its first audio codec for players other than
ffmpeg, with silence in place of another. An MPEG-TS segment has only the audio codec of its source. The cost is the later audio, until the player opens the original URL.

**Why that stays open.** hls.js 1.7.5 gives its `audio/mpeg` buffer an empty codec string, and calls `changeType` only between two nonempty ones. A `CODECS` attribute
cannot supply one, nor can MP4 carry the MP3: Chromium 156's `MediaSource.isTypeSupported` refuses `mp3`, `mp4a.6B`, `mp4a.69` and `mp4a.40.34` with
both `audio/mpeg` and `audio/mp4`. So one playlist cannot have both codecs without transcoding. `KnownIssueBrowserGetsAudioAfterPinnedMp3` is expected to fail.

**Tests.** `HlsPlaylistTest.BrowserGetsNoMp3InMp4` and `PinnedTransportStreamKeepsItsAudioCodecForBrowsers`; `mp3_then_aac` and
`test_reloaded_playlist_plays_past_a_change_from_mp3` in `test_replay_timeline.py`.

# hls.js stopped at MP3 beside other codecs

Found by independent testing of the connectors.

**Symptom.** An MP3 broadcast and an AAC one played for 3.8 s of 8 s. MP3 with Opus or AV1 did not play at all.

**Cause.** hls.js derives no codec string for MP3 in MP4. From MPEG-TS it puts MP3 into an `audio/mpeg` buffer, and fails to change
that to AAC or back. A playlist cannot mix the formats, because they need different buffers.

**Fix.** Such a playlist is MP4 without the MP3: silence in the other audio codec, or no audio track. A comment in the finished playlist
names the cause. ffmpeg still gets the MP3, as does any player that selects an H.264 or HEVC broadcast with `generation=`.

**Cost.** A player other than ffmpeg that could change codecs loses that audio in the combined playlist.

**Still open.** A pinned MPEG-TS playlist keeps its format when a later broadcast changes the audio codec; the player must open it again.
Expected failure: `KnownIssuePinnedPlaylistHasNoAacAfterMp3InTransportStream`.

**Tests.** `HlsPlaylistTest.BrowserGetsNoMp3InMp4`; `mp3_then_aac` in `test_replay_timeline.py`.

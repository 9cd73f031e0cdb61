# ffmpeg before version 8 could not play a replay with unusual audio

Found by independent testing of the edge, as a regression of the fix that lets those versions seek.

**Symptom.** A replay with Opus of channel mapping family 255 no longer played. Neither did AAC that has no ADTS header, whose segments got 422.

**Cause.** Those versions got MPEG-TS for every codec but AV1. libavformat writes and reads only the default Opus mappings there, and an ADTS header
has no field for an object type above 4, an explicit rate, 960-sample frames or a layout above 7.

**Fix.** Such recordings get MP4 again. A listing has only a checksum of each codec record, and a new field would be missing from stored recordings, so
the playlist request reads the newest segment of each audio configuration, up to 16.

**Cost.** For those players only, an unpinned playlist takes a segment fetch for each configuration and a second listing. They cannot seek in such a replay.
If the fetch fails, the playlist is MPEG-TS.

**Test.** `test_ffmpeg_plays_audio_that_needs_mp4`.

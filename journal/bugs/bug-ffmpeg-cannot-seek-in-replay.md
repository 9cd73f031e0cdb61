# ffmpeg 5.1 could not seek in a replay

Found by independent testing of the connectors.

**Symptom.** `ffmpeg -ss 5 -i index.m3u8` wrote no frame and exited with 0. It worked with the MPEG-TS segments of 5e72855.

**Cause.** When libavformat's HLS demuxer seeks, its MP4 demuxer keeps the file offsets of the earlier segment. That was fixed in
November 2024, for version 8. No layout of the segments avoids it.

**Fix.** A playlist request whose `User-Agent` is `Lavf/` below 62 gets MPEG-TS, unless the recording has AV1. MPEG-TS for everyone
would have changed the documented format, and hls.js reads no Opus from it.

**Still open.** Those versions cannot seek in AV1, or in a program that replaces the `User-Agent`.
Expected failure: `test_older_ffmpeg_seeks_in_av1`.

**Tests.** `test_ffmpeg_starts_at_any_position`, `HlsPlaylistTest.OlderFfmpegGetsTransportStream`. The timeline tests give ffmpeg both formats.

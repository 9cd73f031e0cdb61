# ffmpeg before version 8 cannot seek beyond 26.5 h (open)

**Found by** independent testing of storage.

**Symptom.** In a replay of 28 h, ffmpeg 5.1 writes no frame after `-ss 100440`, and reads all remaining segments. ffmpeg 9 seeks there.

**Cause.** After a seek, `hls_read_packet` (libavformat 5.1, `hls.c`) discards packets until a decode time reaches the position in the playlist.
These versions get MPEG-TS, whose timestamps have 33 bits, and `wrap_timestamp` (`demux.c`) maps them into one period that starts 60 s before
the first packet. No value in a segment can therefore be read as a time more than 26.5 h after the start.

**Why no fix is possible.** The only other format, fragmented MP4, has 64-bit timestamps, but these versions
[cannot seek in it at all](bug-ffmpeg-cannot-seek-in-replay.md). `generation=` avoids the bug where the single broadcast is shorter.

**Test.** `seek_beyond_timestamp_wrap`, expected to fail.

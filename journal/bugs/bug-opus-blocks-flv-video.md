# With Opus, older FLV players did not get the video either

Found by independent testing of the connectors. ffmpeg 5.1 decoded nothing in 20 s, and GStreamer 1.22 failed at once.

**Cause.** Every viewer got Enhanced RTMP audio tags, which those players take for an unknown codec.

**Fix.** HTTP-FLV omits Opus for them, by their `User-Agent`. The cost: such a program that only copies the bytes loses the audio.

**Still open over RTMP.** ffmpeg sends the same `connect` in every version, with a `fourCcList` only on request. Omitting Opus without that list would take
the audio from ffmpeg 8, which plays it today.

**Tests.** `test_older_ffmpeg_plays_video_beside_opus` (its RTMP case is expected to fail), `test_opus_is_omitted_only_for_players_without_it`.

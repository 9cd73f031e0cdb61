# `onGap` and `onFlowState` tags crash ffprobe 5.1

**Found by** independent testing of the clients.

**Symptom.** `ffprobe -count_frames` on an HTTP-FLV stream exits with SIGSEGV after the publisher's edge fails. In one run with a gap during
probing, `ffmpeg -map 0 -c copy out.mp4` failed on the additional data stream.

**Cause.** ffmpeg's demuxer opens a stream for a script tag with an unknown name, and ffprobe 5.1 crashes on a stream that opens after probing.

**Attempts.** One tag inserted into a plain FLV file. ffprobe 9.0 reads every variant.

| Tag | ffprobe 5.1 |
| --- | --- |
| `onGap`; also with timestamp 0, or with its name as a long string | Crashes |
| `onGap` in an AMF3 tag (type 15), which FLV does not define | Passes |
| `onCuePoint` with timestamp 0 | Passes |

Both passing variants would hide gaps from programs that read the documented script tags.

**Fix.** Only an HTTP-FLV viewer whose `User-Agent` is ffmpeg up to 7.1 gets the `onCuePoint` form, as the same versions already get no Opus.

**Over RTMP,** ffmpeg 5.1 and 9.0 send the same handshake and `connect`, so every version gets the reports in that form, by its `flashVer`.

**Cost.** Over RTMP, ffmpeg 8 and later get only the names of the reports.

**Still open** for timed metadata over RTMP, whose content those versions would lose.

**Tests.** `test_ffprobe_survives_the_reports_of_http_flv`, `gap_tag_crashes_ffprobe`. Expected failure: `test_ffprobe_survives_timed_metadata_over_rtmp`.

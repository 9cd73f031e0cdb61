# MPEG-TS segments that start at a recovery point had no parameter sets

**Found by** independent testing of connectors, as a regression of serving MPEG-TS to ffmpeg before version 8.

**Symptom.** ffmpeg 5.1 decoded no picture of a running playlist with H.264 intra refresh or open groups of pictures.

**Cause.** libavformat inserts the SPS and PPS only before IDR pictures. For HEVC it does so before every random access picture.

**Fix.** The edge puts them before every other H.264 keyframe, as it does for MP4.

**Test.** `TransportStreamTest.WritesParameterSetsBeforeRecoveryPoint`.

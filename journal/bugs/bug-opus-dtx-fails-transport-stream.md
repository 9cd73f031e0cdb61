# Opus with DTX failed MPEG-TS segments

**Found by** independent testing of connectors, as a regression of serving MPEG-TS to ffmpeg before version 8.

**Symptom.** With GStreamer's `opusenc dtx=true`, segments with silence answered 422, and ffmpeg 5.1 decoded 240 of 360 pictures.

**Cause.** libavformat's muxer refuses Opus and AAC packets of one byte.

**Fix.** Such an Opus packet is written in its equivalent form with a frame count. Such an AAC frame has no samples, and is omitted.

**Test.** `TransportStreamTest.CarriesOpusPacketsWithoutFrameData`.

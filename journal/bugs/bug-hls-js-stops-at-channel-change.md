# hls.js stopped where AAC changed from stereo to 5.1

Found by independent testing of the clients. Chromium reported a decode error at the first frame of the new layout.

**Cause.** hls.js reads the audio configuration only from the first ADTS header after a discontinuity, and one MPEG-TS segment had both layouts.

**Fix.** For browsers, silence replaces the frames whose layout the decoder cannot read with that of the segment's source, as in MP4 segments.
Mono and stereo are interchangeable, and other players keep every frame. A cut at the change was not tried: hls.js drops the video from a
discontinuity to the next keyframe, and stored recordings have no such cut.

**Cost.** In a browser, the audio between the change and one end of its segment is silent. The README lists that as a known issue.

**Test.** `test_hls_js_follows_new_channel_layouts_between_keyframes`.

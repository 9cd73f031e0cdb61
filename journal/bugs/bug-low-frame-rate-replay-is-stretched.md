# ffmpeg 5.1 stretches the replay of reordered video at 1 frame per second

**Found by** independent testing of the clients.

**Symptom.** When ffmpeg decoded the replay, 20 s lasted 26.6 s, and the audio had seven holes of 1 s.

**Cause.** A frame that was decoded over 1 s before the next picture was taken for the end of a pause, and moved. At this rate every
pyramid of B-frames has such frames. They got decode times 1 ms apart, which ffmpeg took for discontinuities.

**Fix.** The delay must also exceed three frame intervals.

**Test.** `test_reordered_frames_at_low_frame_rate_keep_their_decode_times`.

# HLS had no silence for AAC with a program config element

Found by independent testing of storage. After a broadcast without audio, ffmpeg 5 played none of a later broadcast's 5.1(side) audio.

**Cause.** Silent frames existed only for the channel configurations 1 to 7.

**Fix.** For configuration 0, the silent frame has the elements and instance tags that the record's program config element lists. The MP4 sample
entry gets its sample rate and channel count too.

**Test.** `test_silence_fills_absent_aac_with_program_config`.

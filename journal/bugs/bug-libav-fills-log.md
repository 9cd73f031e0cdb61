# libavcodec filled the log

Found by independent testing of the dependencies.

**Symptom.** Each `init.mp4` request for a keyframe of invalid parameter sets logged 100,000 lines.

**Cause.** Only the MPEG-TS muxer disabled libav's log. The parser of picture sizes, which WHIP simulcast uses too, did not. It also
allocates up to 170 kB for each parameter set, and got any number of them.

**Fix.** Both call `configure_libav`, which disables the log and limits one allocation to 64 MiB. The parser gets a keyframe's first 512 units.

**Tests.** `LibavCodecTest.LogsNothingForInvalidParameterSets` and `ParsesBoundedNumberOfUnits`.

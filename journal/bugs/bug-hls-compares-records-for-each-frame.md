# HLS conversion compared codec records for each frame

Found by independent testing of input limits.

**Symptom.** A request for a segment with a 16 MB AAC record and 3 million frames hung a worker for over 150 s.

**Cause.** The segment builder and the MPEG-TS interleaver compared each frame's record by value. Likewise, the muxers read or
copied the records at each keyframe and each change, which the size of the output did not always bound.

**Fix.** Frames that share a configuration are compared once. The records that a muxer repeats count against a segment's 64 MiB.

**Tests.** `HlsConversionCostTest.ComparesSharedRecordOnce` and `LimitsRepeatedRecords`.

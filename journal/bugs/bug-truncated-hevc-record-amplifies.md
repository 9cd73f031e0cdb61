# A truncated HEVC record cost 256 KiB for each conversion to MPEG-TS

Found by the `segment` fuzz target, whose memory rose to 1.9 GB as in `fuzzing.md`; this time the input of 277 bytes was saved. Its hvcC declared
far more NAL units than it held. libavcodec reads zeros beyond the end, and reallocates its buffer by 4 bytes for each unit. Only
AddressSanitizer's allocator turns that into gigabytes: the release build took 0.04 s and 35 MB. But a segment can repeat it with each record.

The muxer now gets such a record without its arrays. Parameter sets within keyframes still play, and stored segments are unchanged.

Test: `HevcRecordTest.DeclaredUnitCountDoesNotEnlargeTransportStream`.

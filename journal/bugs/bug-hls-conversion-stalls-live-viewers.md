# HLS conversion stalled live viewers

Found by independent testing of storage and of input limits.

**Symptom.** Twelve requests for a valid 32 MiB segment stalled an unrelated live viewer for up to 1.4 s. A segment of
8 million empty frames stalled it for 23 s, and took 4 GiB.

**Cause.** The worker parsed and muxed segments itself, and a segment's frame count had no limit: 4 stored bytes became a
`MediaFrame` of 80.

**Fix.** The worker only fetches. One thread parses and muxes, and skips a request whose client has left. A new segment has
at most 65,536 frames: builders cut there, and an edge refuses a longer upload before it decodes a frame. One HLS segment
is built from at most 262,144. Stores, repair and `zephyr replay` still accept any stored segment.

**Cost.** An edge converts on one core, not on every worker; its storage thread, which reads the same bytes, is one core too.
The conversion in progress holds its frames and its output outside `edge.max_replay_bytes`.

**Tests.** `HlsRequestCostTest.ConvertsSegmentOutsideWorker`, `HlsConversionCostTest.LimitsFrameCountOfJoinedSegments`,
`SegmentFormatTest.LimitsFrameCount` and `StopsAtDeclaredFrameCount`, `StorageActorTest.UploadWithTooManyFramesClosesPublisher`.

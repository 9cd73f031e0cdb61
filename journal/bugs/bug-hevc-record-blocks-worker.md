# An HEVC record with many units blocked a worker

Found by independent testing of the clients and connectors.

**Symptom.** After an `hvcC` of 32,000 empty units, 2.7 MB of keyframes of 13 bytes kept another stream's viewer without frames for 15 s.

**Cause.** Every keyframe parsed the whole record before it looked for parameter sets in band.

**Fix.** The record is parsed only for a keyframe with a sequence parameter set, and [the ingest budget](../ingest-budget.md) charges each repetition of it. The stall is 0.05 s.

**Cost.** None.

**Test.** `FrameBuilderTest.KeyframeCostsTheSameWithAnyRecord`.

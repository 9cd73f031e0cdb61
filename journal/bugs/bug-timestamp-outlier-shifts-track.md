# One high timestamp shifted its track for good

Found by independent testing of the connectors. An audio timestamp that was 900 ms too high left the audio 900 ms off.

**Cause.** The step ahead was accepted, and the return was taken for a reset of that track.

**Fix.** A return within 500 ms to the times before the step keeps the offset, and catches up in steps of 1 ms.

**Test.** `TimelineNormalizerTest.LeavesNoOffsetAfterTimestampThatIsTooHighButNoJump`.

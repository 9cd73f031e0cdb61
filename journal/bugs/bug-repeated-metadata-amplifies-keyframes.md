# Repeated timed metadata made each small keyframe cost 64 KiB

Found by reading, while tracing an input that exceeded the [time limit](../fuzzing.md#time) of the `flv` fuzzer.

**Symptom.** 1,000 keyframes of a dozen bytes grew to 55 MB.

**Cause.** Every keyframe repeats the recent items, which expire by decode time, so never while that stands still. They are added after [the ingest budget](../ingest-budget.md) has charged the frame.

**Fix.** `MetadataWriter` repeats items only within 64 times the size of the frames. Closing the publisher would be wrong, since the items can come from the control API.

**Cost.** If groups of pictures are smaller than 1 KiB and have many items, a viewer can count the items of a gap as lost instead of getting them.

**Test.** `RepeatsItemsOnlyInProportionToTheFrames`.

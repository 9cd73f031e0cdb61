# Audio recorded during a video pause was unplayable after retention

**Found by** independent testing of storage.

**Symptom.** A native publisher's video paused for more than an extent. Once retention had deleted the last keyframe, `zephyr replay -o`
wrote nothing for the retained segments, and HLS answered 422.

**Cause.** The client library started a segment without the codec configuration unless its first frame had one.

**Fix.** The library adds the configuration to each segment's first frame, in the live frame too, so that the edge builds equal bytes.
Segments that older clients have recorded stay as they are.

**Test.** `PublisherTest.StartsEverySegmentWithConfigurationWhileVideoIsPaused`.

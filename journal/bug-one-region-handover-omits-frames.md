# With one region, a planned handover leaves frames out of the recording

**Found by** independent testing of the clients.

**Symptom.** Each drain or `switch_edge` omitted 3 to 6 frames, and the publisher reported success.

**Cause.** From its revocation to the next acceptance, the frames went to the old session. With one region there is no backfill.

**Fix.** If the old edge cuts the segments, the publisher holds its frames as in a handover at a keyframe.

**Cost.** Live viewers get that audio up to 400 ms later, and no video from the start of the hold to the next keyframe. Frames that an edge loses by a failure are still not recorded; one region promises no durability.

**Test.** `PublisherTest.HoldsFramesDuringEveryHandoverFromEdgeThatCutsSegments`.

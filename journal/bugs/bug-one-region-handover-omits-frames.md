# With one region, a planned handover leaves frames out of the recording

**Found by** independent testing of the clients.

**Symptom.** Each drain or `switch_edge` omitted 3 to 6 frames, and the publisher reported success.

**Cause.** From its revocation to the next acceptance, the frames went to the old session. With one region there is no backfill.

**Fix.** [Backfill with one region](bug-one-region-omits-dropped-frames.md), which has the cost. Holding the frames during the handover
[lost others](bug-one-region-switch-loses-held-frames.md).

**Test.** `PublisherTest.OneRegionGetsEverySegmentAfterRapidSwitches`.

# With one region, `switch_edge` loses the frames that it holds

**Found by** independent testing of the clients. It was a regression of the hold in a one-region handover, and was never released.

**Symptom.** Over TLS at a round trip of 120 ms, 42 frames reached neither the viewer nor the recording, and the publisher reported success.

**Cause.** The hold's 400 ms included the setup of the next connection. Its timeout sent every held frame to the old session, which the
claim in flight superseded before they arrived.

**Failed attempt.** The hold started after the handshake. If the old path was dead, the 8 to 15 frames before that were lost instead.

**Fix.** The hold is removed in favor of [backfill](bug-one-region-omits-dropped-frames.md).

**Test.** `PublisherTest.OneRegionGetsEverySegmentAfterRapidSwitches`.

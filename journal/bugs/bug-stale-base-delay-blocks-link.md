# A stale base delay blocked a link

**Found by** independent testing of the link's clock offset.

**Symptom.** A relay restarts during a one-way queue of 600 ms, the link then has 300 ms in both directions, and the relay restarts again. No frame arrives.

**Cause.** A new session discarded the neighbor's exact bounds of the clock offset, so the round trip's whole excess over the base delay counted against
both directions. Since hellos carry the asymmetry, which keeps the base delay low, that lasted as long as a one-way queue did.

**Fix.** Hellos carry the previous session's bounds. The new session widens them by the possible drift and by a fall of the base delay, and intersects them with its own.
An empty intersection means a reboot. Then the bound of the direction that was measured to be slower moves to the middle of the round trip at the drift limit,
which is the error that 0.3.0 had after 10 minutes.

**Cost.** Up to 29 more bytes in a hello. A jump of a monotonic clock between two sessions goes unnoticed if it is smaller than a queue that both directions have, as inside a session.

**Open.** After a reboot, or on a new channel, delays of 20 and 600 ms give exactly the samples of 600 and 20 ms with another offset. The queue may have changed its direction
since it was measured, so an estimator that passes the timely frames of one case at once passes the late frames of the other.

**Tests.** `DeadlineTranslationTest.IsExactAfterRestartsDuringOneWayQueueAndLaterSymmetricDelay` has the steps of the reproduction, and had errors of 280 and 580 ms.
`RebootDuringReverseQueueTest.ErrorFallsToHalfOfTheQueue` stayed at 580 ms. `KnownIssueTimelyFrameDoesNotLookExpired` is an expected failure.
`tests/e2e/test_link_delay.py` is the reproduction on real relays, and got no frame before the fix.

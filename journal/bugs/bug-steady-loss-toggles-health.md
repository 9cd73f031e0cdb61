# A steady loss of 42% toggled a site's health

**Found by** independent testing of the clients. `/healthz` changed 15 to 28 times in 42 s, although clients that stayed got every frame.

**Cause.** [The earlier fix](bug-route-change-disables-site.md) only moved the band. A thin channel's estimate of a loss varies by far more than the return margin of 25 ms covers.

**Fix.** A delayed node adds 8 points to its loss, and returns 3 s after that was last too high. The cost of a loss starts at 45% instead of 35%.
In the simulator, losses of 34 to 62% moved the clients up to 32 times in 40 s, and now at most once.

Rejected: counting only the lossier direction, and extrapolating no loss. Together they let a site with 60% of loss keep its clients, which then stalled for 2 s.

**Cost.** A site returns 3 s later after a loss. From about 42%, one high estimate can make it unavailable for as long as the loss lasts, although its frames are still in time.

**Test.** `DegradedLinkTest.NoSteadyLossMakesASiteOscillate`.

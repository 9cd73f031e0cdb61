# A site's queue just under 420 ms stopped its streams

Found by independent testing of the backbone. Behind a queue of 390 ms, or with 250 kbit/s on all its links, a site delivered nothing for as long as that lasted, and answered 200 to `/healthz`.

**Cause.** Each link was compared with the limit for a whole path, and lost capacity with nothing.

**Fix.** [`PathAssessor`](../late-paths.md) decides by the time that frames need to the other sites. On real relays the stall was 0.11 s.

**Cost.** All clients of the site move, also those whose streams were in time.

**Tests.** `PathAssessmentTest`, `DegradationSweepTest`, `SlowHostTest.OnlyNodeOfASiteMovesItsClientsWithinOneSecond`.

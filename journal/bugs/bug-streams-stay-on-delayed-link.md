# Streams stayed on a delayed link beside an idle path

Found by independent testing of the backbone. After a link's delay rose to 400 ms, phones got no frame for up to 9 s. At 713 ms they stalled for 0.7 s.

**Cause.** Only a path of over 420 ms was left at once. A shorter one was left at a random time within 10 s.

**Fix.** A link with a queue of over 80 ms is avoided like a lossy one: its streams move at once, as far as cheaper paths have room. On real relays the stall was 0.06 s.

**Cost.** A link that has moved to a longer route takes no share of a split for 5 minutes.

**Tests.** `DegradedLinkTest.StreamsLeaveADelayedLinkWithinOneSecond`, `DegradationSweepTest`.

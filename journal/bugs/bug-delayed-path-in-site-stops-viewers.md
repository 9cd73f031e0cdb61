# A delayed path inside a site stopped viewers

Found by independent testing of operations.

**How it showed.** With 600 ms of delay from one node of a site to another, 5 of 18 viewers got nothing for as long as the fault lasted, and every
node was healthy. The same path with 100% loss stalled them for 0.12 s.

**Cause.** The queue bypass had marked the channel, but a packet for that very node was relayed only if the channel was not up.

**Fix.** Such a packet goes through the relay instead. It is not sent twice, because the queue may be in the destination's host. The longest stall is now 0.11 s.

**Cost.** One more hop inside the site while the bypass lasts.

**Test.** `PartialFailureTest.StreamsAvoidADelayedPathInsideASite`.

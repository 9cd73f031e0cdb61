# Idle SRT connections with one missing packet saturated a worker

Found by independent testing of the clients and connectors.

**Symptom.** 20 connections with 65,000 packets behind a missing one took 9 s of CPU in 10 s, without input.

**Cause.** Every 10 ms, the search for due loss reports visited every waiting packet. Likewise, a parity packet of 20 bytes visited up to 8,192 slots.

**Fix.** Missing ranges are kept in the order of their last report, so only due ones are visited: 0.3 s. Parity may visit 8 slots for each data packet, four times what a sender needs.

**Cost.** With over 64 due ranges, the longest unreported go first, not the lowest.

**Test.** `TimersCostLessThanOnePassOverTheWaitingPackets`, `RequestsExactlyTheMissingPackets`, `IgnoresParityThatFarExceedsTheData`.

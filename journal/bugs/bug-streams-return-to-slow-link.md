# Streams returned to a link that was still too slow

Found by independent testing under load. Every 15 to 25 s a stream of 3.3 Mbit/s returned to a link of 2 Mbit/s, and a third of the returns lost frames.

**Cause.** The estimate of an idle link grew by 5% per second without evidence, so live frames were the probe.

**Fix.** Above the measured capacity it grows only under a load of half its value. Packet trains and padding disprove it otherwise.

**A regression of the first version,** also found by independent testing: padding started on an idle link only after 60 s. Where trains failed, the recovered link shed its first load, and its site
stayed unavailable. A link under 10% of its estimate is now probed like one that sheds, after 10 s.

**Cost.** That padding, on a link that stays slow.

**Tests.** `DegradedLinkTest.StreamsDoNotReturnToALinkThatIsTooSlow`, `TransitFailureTest.IdleLinkNoticesItsRecoveryAlthoughJitterHidesPacketTrains`.
`SoleChannelTest.DetectsSilentCapacityDropAndRaisesTheEstimateAgain` required the growth without evidence. It now requires that the estimate stays until the link recovers, and then ends.

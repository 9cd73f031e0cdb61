# Padding without evidence filled a slow link's queue

**Found by** independent testing of the clients. On a link of 140 ms that had fallen to 12 Mbit/s, the only stream lost 8 to 9% of its frames, in episodes 12 s apart.

**Cause.** After a pause, padding grew as fast as after a fast train, although the link was probably still slow. The queue at the first feedback grows with the square of the round trip, and was 240 ms there.

**Fix.** Without a fast train the padding grows linearly, at a rate that leaves about 45 ms of queue at any round trip.
The same scenario on real relays then lost none of 3,600 frames, in one run.

A second bug showed in the tests. The few datagrams of an idle link with 25 ms of jitter passed for a standing queue, which restarted the pause each time. A queue now counts only beyond the length of a train.

**Cost.** Without a fast train, the padding needs up to 7 s instead of 1 s to disprove an estimate at a round trip of 250 ms.

**Open.** A lightly loaded link pauses for 60 s, so one whose jitter hides the trains notices its recovery only then. [A shorter pause lost frames](bug-frequent-probe-overflows-short-buffer.md).

**Tests.** `SheddingChannelTest.PaddingWithoutAFastTrainOverflowsNoQueue`, `LightlyLoadedChannelTest.KnownIssueNoticesTheRecoverySoonAlthoughJitterHidesPacketTrains`, `TransitFailureTest.IdleLinkNoticesItsRecoveryAlthoughJitterHidesPacketTrains`.

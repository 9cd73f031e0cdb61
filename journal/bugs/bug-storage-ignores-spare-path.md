# Recording stalled on a narrow path beside an idle one

**Found by** independent testing of the live core. After a transit site's failure, 85 Mbit/s of recordings took a path of 50 Mbit/s, although one of
1,000 Mbit/s was 15 ms longer. Under a third of the segments were acknowledged.

**Cause.** Streams are placed by spare capacity, but every message took the path of lowest cost.

**Fix.** A storage message takes the path that transfers a segment soonest, if that saves 100 ms. In the same run, 199 segments were acknowledged while 200 were published.
Leaving only links that media fills to over half did not help, since the streams had left the narrow link.

That kept a path with over about 80 Mbit/s to spare whatever the demand. The estimate now includes the sender's own earlier messages on each link, so its excess takes other paths.
With 210 Mbit/s of recordings and a best path of 120 Mbit/s, the acknowledgement p99 of real relays fell from 41 s to 0.33 s, in one run each.
Independent testing then found that bursts of 24 Mbit/s on average left a healthy link of 100 Mbit/s, and damaged live video on a silently degraded one. A backlog now
counts only once it lasts longer than the interval between segments (`StorageKeepsTheBestPathForBurstsThatFitItOnAverage`), which makes that p99 1.4 s.

**Cost.** Such recordings cross more or longer links.

**Several senders.** A sender did not see the storage load of other nodes. A link's advertisement now has a flag for a storage backlog, derived from the demand that
node reports already had. With twice 28 Mbit/s on a link of 42, real relays acknowledged 305 and 308 of 312 segments instead of 147 and 148, with a p99 of 2 s instead of over 16 s.
That costs two advertisements about every 3 s for such a link. Releases before 0.3.1 ignore the flag and do not pass it on.
Independent testing then found that the flag moved every message, also to much narrower paths, so a short outage left a growing backlog. It now moves a share in proportion to the spare capacities
(`StorageKeepsAFullLinkBesideANarrowPath`, `StorageOfSeveralSendersAlsoTakesASlightlyNarrowerPath`).

**Tests.** `StorageLeavesALinkThatSeveralSendersExceedTogether`, `MessageTest.StorageLeavesTheBestPathOnlyIfItHasLittleSpareCapacity` and `StorageLeavesTheBestPathIfItsDemandExceedsTheCapacity`.

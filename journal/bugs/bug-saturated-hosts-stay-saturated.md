# Saturated hosts stayed saturated

**Found by** the benchmark `host_saturation`.

**Symptom.** 100 nodes on 20 hosts that lacked a fifth of their capacity for 3 s had not recovered 14 s later, with 40% to spare.

**Cause.** A host's queue was taken for a loss of capacity on each of its links. The sites flooded those estimates and the delays, and the backlog of recordings refilled the queue at the rate of the links.

**Fix.** A node whose in-site channels show a queue at its host reports no link as queued, spaces its advertisements of delays, and holds storage packets in the channels that meet the queue.
[The entry](../link-state-cost.md#saturated-hosts) has each part's gain.

**Cost.** Recordings through such a host slow to 1 Mbit/s per channel, until up to 1.5 s after the queue. A real loss of a link's capacity is not detected by that node meanwhile.

**Open.** A site with one node cannot tell its host's queue. Twelve nodes behind one queue still needed about 9 s, [for another reason](bug-requested-keyframes-sustain-saturation.md).

**Tests.** `StorageThrottleTest`, `SaturatedHostTest.RecoversWithoutLoweringTheCapacitiesOfLinks` (within 5 s), and `SaturatedHostSeedsTest.KnownIssueRecoversWithinTwoSeconds`.
The benchmark counted over 100 reductions in that scenario without the fix.

# An idle degraded link kept its low estimate

Found by varying the seeds of the simulated `gray-failures`. Up to 15 s after a link's capacity had returned, it shed streams that moved to it.

**Cause.** The estimate had room for about one stream, so no load could disprove it, and padding started only with the shedding.

**First attempt, undone.** The unchanged probe, on a link under half full, cost a 30% full link with a short queue and a round trip of 250 ms up to 2.9% of its frames.
Such a link has no queue, so padding started every 10 s, and its estimate grows without evidence, so the trains outgrew the queue.

**Fix.** Every degraded link is probed. Unless it withholds traffic, trains keep the size of the lowest estimate, only a fast train starts padding, and padding that meets a queue ends the probing.

Real relays, 3 Mbit/s on 10 Mbit/s with a queue of 30 ms and a round trip of 250 ms, three runs: no frame was lost in 30 s, and the link had its configured capacity 8 s after the recovery,
where it had a tenth before. In 120 simulated variants with sites of several nodes, 39,200 viewer-frames were missed while the link stayed slow, against 40,100, and the estimate
outlasted the recovery by 5 s on average, against over 22 s.

**Cost.** Up to 3% of a degraded link, and 10 ms of delay behind each train. Where jitter hides a train's rate, or a shaper passes bursts, only the growth of 5% per second ends the estimate.

**Tests.** `TransitFailureTest.DegradedLinkThatFitsNoStreamNoticesItsRecovery` and `LightlyLoadedChannelTest`.

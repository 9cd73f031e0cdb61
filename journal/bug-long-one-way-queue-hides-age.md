# A long one-way queue made late frames look timely

**Found by** the work on [the clock offset](clock-offset.md). After 10 minutes behind a one-way queue of 200 ms, frames looked 100 ms younger.

**Cause.** The base delay was half the shortest round trip of 5 to 10 minutes, so it took over half of the queue.

**Fix.** `AsymmetryEstimator` follows each direction's delay through every change that is faster than drift. The base delay rises only by what both directions gained.
Following the difference of the directions instead accumulated 28 ms of error in 25 minutes behind a varying queue.

**Cost.** After both delays have risen on a link with 20 ms of jitter and a clock has jumped, frames looked 18 ms older for the rest of the test.

**Open.** A session that starts during the queue has only the link's earlier base delay and a longer round trip. A route that has become longer in both
directions gives the same samples (`RecoversFromWrongKnownBaseDelay`), and keeping the earlier value there would make every frame look older for good.
Telling them apart needs the asymmetry of an earlier session or of another channel, which the handshake does not carry.

**Tests.** `DeadlineTranslationTest.IsExactDuringForwardQueueOfOverTenMinutes` had an error of 100 ms. `KnownIssueIsExactTenMinutesAfterRestartDuringForwardQueue` is an expected failure.

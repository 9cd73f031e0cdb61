# A long one-way queue made late frames look timely

**Found by** the work on [the clock offset](../clock-offset.md). After 10 minutes behind a one-way queue of 200 ms, frames looked 100 ms younger.

**Cause.** The base delay was half the shortest round trip of 5 to 10 minutes, so it took over half of the queue.

**Fix.** `AsymmetryEstimator` follows each direction's delay through every change that is faster than drift. The base delay rises only by what both directions gained.
Following the difference of the directions instead accumulated 28 ms of error in 25 minutes behind a varying queue.

**Cost.** After both delays have risen on a link with 20 ms of jitter and a clock has jumped, frames looked 18 ms older for the rest of the test.

**New sessions.** A session that started during the queue had only the earlier base delay and a longer round trip, as on a route that has become longer in both
directions, so the error returned after 10 minutes. Hellos now carry the known asymmetry and the previous session's clock offset. The offset reveals even a queue that began
between the sessions, unless a monotonic clock has restarted. A channel also follows the asymmetry that the node's monitored channels to that site measure later.

That costs 2 to 13 bytes in a hello, sent only to a neighbor whose nonce announces support. It also prolonged [an error in the other direction](bug-stale-base-delay-blocks-link.md).

**Later fixed** by [keeping the uncertainty](../clock-offset.md#keeping-the-uncertainty). If the queue begins during a reboot and no other channel crosses it, delays of 220 and 20 ms give exactly the samples of 120 and 120 ms with a clock offset that is 100 ms higher.
No estimator can tell them apart. Assuming the queue would make every frame on a longer route look older for good (`RecoversFromWrongKnownBaseDelay`), and stop its streams.
A channel that opens within 2 s of the start of a queue in the sender's own host has the same error, because its hello precedes the measurement.

**Tests.** `DeadlineTranslationTest.IsExactDuringForwardQueueOfOverTenMinutes`, `IsExactTenMinutesAfterRestartDuringForwardQueue` and `IsExactTenMinutesAfterRebootsDuringMeasuredForwardQueue`
had errors of 100 ms, and `MediaPathTest.KeepsIngestTimeTenMinutesAfterChannelOpensDuringOneWayQueue` one of 70 ms.

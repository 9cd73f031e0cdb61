# Clock drift during a pause made frames look younger

**Found by** seed 1792 of the simulator, once it checked deadlines during clock drift. Not shown on real processes, which share one clock on a test machine.

**Symptom.** A node resumed after 5.5 s and delivered a frame that was 511 ms old. Its neighbor's clock had gained 59 ms meanwhile.
Within the assumed 400 ppm, a pause of 150 s gives the same error.

**Cause.** Only a report that acknowledges a new datagram measured the clock offset. A paused node sends none, so it translated the deadlines of all queued packets
with the offset from before the pause.

**Fix.** Any other report still proves a lower limit of the offset, since it cannot have taken less than the base delay. That raises the upper bound until the next sample.
The rise is limited to 5% of the time since the last sample, because a step of the wall clock falsifies kernel timestamps.

**Cost.** None on the wire. After such a step, frames can look older by that limit until the next sample.

**Tests.** `DeadlineTranslationTest.FollowsDriftOfTheSenderWhileTheReceiverIsPaused` had an error of 60 ms; `LimitsTheEffectOfAFalseKernelTimestampBetweenSamples`.

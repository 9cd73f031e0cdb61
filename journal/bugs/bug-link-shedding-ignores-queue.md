# A full link's shedding ignored its queue

**Found by** a simulated overload whose result changed with every unrelated change. Over 24 seeds, 8 lost over a tenth of their missing frames to
expiry instead of shedding, among them frames of the most popular streams.

**Cause.** A link's demand was its load alone. A load that swings around the capacity with the keyframes kept queues of 200 ms on each hop, while every dip let the
controller restore streams.

**Fix.** As for a thread, the demand includes what drains the backlog in a second. The monitor integrates the backlog from the load, so no message changes.
No seed of 36 then failed. Smoothing the demand for the steps down (0.3 to 1.5 s) was tried first, and left 4 or 5 of 36.

**Test.** `LinkMonitorTest.ShedsUntilTheBacklogHasDrained`, and `OverlayTest.OverloadShedsWholeStreamsAndTellsTheirViewers`.

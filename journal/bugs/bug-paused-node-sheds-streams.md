# A paused node shed streams for twice its pause

**Found by** independent testing with a history checker. After a pause of 20 s that began within an iteration of its control thread, an idle node
withheld half of its streams from viewers at other nodes for up to 33 s.

**Cause.** Such a pause is in two samples, as the iteration's length and then as the wait of the input, so it passed the median of three. The controller took all of it
for work to drain, and waited twice as long before its next step.

**Fix.** The sample that follows a pause replaces the one that spans it. The backlog counts only up to the frame deadline, as that of a link does, so a step is held for 1.65 s at most.

**Cost.** None known.

**Tests.** `OverloadControllerTest.PauseWithinAnIterationShedsNothing`, `RestoresEveryStreamSoonAfterAVeryOldBacklog` and `VeryOldBacklogOfLightlyLoadedThreadShedsNothing`.

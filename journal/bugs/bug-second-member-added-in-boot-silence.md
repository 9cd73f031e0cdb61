# Replacing one of two sites stalled streams for 1.3 s

Found by independent testing of the operator procedures. Each viewer at the remaining site lost 31 to 34 frames.

**Cause.** The newcomer became the second member right after its boot. Its registrar is silent for 2 s then, and a cell of two needs its vote.

**Fix.** The step waits until the newcomer has run for that time.

**Test.** `CellChangeTest.AddsASecondMemberOnlyAfterTheSilenceOfItsBoot`.

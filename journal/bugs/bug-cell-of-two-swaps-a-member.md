# Replacing a member of a cell of two stalled streams for 1.5 s

Found by independent testing of the operator procedures. Each viewer lost 34 to 39 frames, although every node had been running for long.

**Cause.** The step swapped a member, and the quorum then needed the silent newcomer.

**Fix.** A cell of two grows to three first, as one of three grows to four.

**Test.** `ChangeSafetyTest.CellOfTwoGainsAMemberBeforeItLosesOne`.

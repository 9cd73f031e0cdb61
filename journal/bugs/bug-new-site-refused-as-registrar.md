# A reload that added a site as the second registrar was refused

Found by independent testing of the cell agreement. Release 0.3.0 accepted it.

**Cause.** The step needs its new member to be live, and a node cannot be live before the reload that adds it.

**Fix.** The reload applies the topology and keeps the cell. The new node applies the step when it boots, like any node whose file is ahead.

**Test.** `CellChangeTest.AddsANewSiteAsTheSecondMemberOnceItRuns`.

# The guide allowed replacing the disks of one region together

Found by independent testing of the operator's tools. Three empty disks at once lost that region's bans, events and limited recordings.

**Cause.** The guide considered only segments with copies in two regions.

**Fix.** It asks for one disk at a time, with `/healthz` and the repair in between. No program can keep an operator from emptying stopped nodes.

**Test.** `EventTransferTest.EmptiedMemberCatchesUpUntilItHasEveryEvent` covers the wait that the guide relies on.

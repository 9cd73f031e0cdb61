# The stopped sole voter could not get another host

Found by independent testing of the operator's tools. With two sites, the documented removal of node 0 failed for lack of the voter, also with `--force`.

**Cause.** A forced change did without only those voters that it removed.

**Fix.** It also does without a stopped voter to which it gives another backbone address.

**Test.** `ConfigurationCommitTest.AForcedChangeNeedsNoStoppedVoterThatItMovesToAnotherHost`.

# A listing failed when the first member of its shard returned

Found by a test of listings during restarts, after a change of its timing.

**Symptom.** One listing failed with "could not commit the order of its segments", with all members running.

**Cause.** Its request had started while the first member was absent, and so tried only the other two. The rounds of the returned member preempted both.

**Fix.** A preempted proposer says so, and the caller then asks the first reachable member.

**Test.** `ListingFailoverTest.NoListingFailsWhileOneMemberRestarts`, seed 1, with the timing of that commit.

# A listing without a commit brought back trimmed segments

**Found by** the simulator, with seed 4000946 of `d6d3aded`.

**Symptom.** Three listings omitted expired segments, and a fourth had them again.

**Cause.** A trim commits the order first, and then the record's trim point. A listing applied the order's trim point only if it knew the order to be committed. This one read the same order under two ballots, and its members were paused before it could commit it again.

**Fix.** Such a listing cannot tell whether the trim has taken effect, so it fails with a temporary error. A partial listing applies the trim, and so does one of two members, whose proposer commits alone.

**Cost.** If a trim is interrupted and the members' disks then accept no write, the stream's listings need the partial option until they do.

**Test.** `InterruptedProposalTest.ListingWithoutACommitRestoresNoTrimmedSegment`.

# A listing ignored holders that are not in the local topology

Found by independent testing of operations.

**Symptom.** Acknowledged recordings were listed as empty with status 200 at an edge that had missed a reload, and everywhere during
the renumbering of two nodes.

**Cause.** A silent holder without a known region was dropped from the check, and from a fetch's proof of absence.

**Fix.** It is a silent holder like any other; see [bug-listing-omits-marked-segment.md](bug-listing-omits-marked-segment.md).

**Test.** `ListingCheckTest.FailsWhenHoldersAreNotInTheTopology`.

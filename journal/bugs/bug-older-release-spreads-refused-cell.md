# An older node spreads a refused cell (open)

Found by independent testing of operations. Every node had refused a file that replaced two members. A node of 0.3.0 restarted with it, and
all nodes adopted the cell. Its new members then answered 503, and segments were not acknowledged at upgraded edges.

**Cause.** The registrars of releases up to 0.3.0 adopt any higher version, while their index keeps the file's. The new cell's registrars
recover, but its index waits for a retained older member that refuses the version. With only 0.3.0 the new members answer 503 too, and
acknowledgements fail at the restarted node. In the mixed deployment, restarting the older nodes with the file restored every edge.

**Tried.** Upgraded nodes refused the step while they were a quorum of the running cell and intersected every quorum of the new one. A node that
is no registrar has no reports from the new members, so it could not prove that condition, adopted the cell and spread it. The
reported case does not meet the condition anyway: all of its registrars ran 0.3.0.

**Rejected.** An unconditional refusal allows two publishers, because older members keep voting in the new cell. An index that recovers without the
older member gives each version a quorum, and their listings omit each other's segments. An index that stays in the former cell postpones the
outage until the next older member restarts.

**Test.** `MixedReleaseTest.KnownIssueOlderNodeThatRestartsWithARefusedCellDoesNotSpreadIt`.

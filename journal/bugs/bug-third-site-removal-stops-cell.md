# After the removal of a third site, consecutive restarts left no quorum

**Found by** independent testing of operations. A regression since 0.3.0.

**Symptom.** The reload from three sites to two is refused. After one relay had restarted with the new file, both answered 503, however often each was restarted.

**Cause.** A booting member adopted the running cell, although its topology lacked a member that the recovery needs. Each restart inherited that cell from the other node.

**Fix.** Such a member keeps the cell of its file provisional, and establishes it once no other member reports the former one as running. Consecutive restarts
then equal a stop of every relay, which the reload's refusal now names.

Independent testing of that fix with five sites showed that a member of only the new cell still adopted the former one from any other relay. It now does so only
while a former member runs that cell.

**Open.** A new member that restarts before the last former one adopts the running cell, which keeps its edge in service, and must restart once more.
`KnownIssueReplacesARemovedMemberByANodeThatRestartsFirst` is the expected failure.

**Cost.** The cell has no quorum from the first restart to the last, as with any two of three members down. The first node cannot establish its cell alone, as 0.3.0 did:
it cannot see whether the removed node still runs and forms a quorum with the other one. A file with a lower version than the running cell may merely lag behind,
so that node still adopts the cell, and the change needs a full stop.

**Tests.** `CellChangeTest.ConsecutiveRestartsReplaceACellWhoseThirdSiteWasRemoved` and the tests after it.

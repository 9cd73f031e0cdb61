# The return of a cut-off majority isolates the rest of its site

Found by independent testing of operations. Four of five nodes reached only each other for 3 s. On their return, the fifth told its
clients to move.

**Cause.** The majority keeps advertising the site to its own nodes, without links. That advertisement could have the higher sequence,
and the fifth node applied it until the next one named it.

**Fix.** A node does not apply an advertisement of its site that omits it and has no link, if its own has one. The election still sees
it. No cost.

**Test.** `PartialFailureTest.ReturnOfACutOffMajorityDisturbsNoOtherNode`.

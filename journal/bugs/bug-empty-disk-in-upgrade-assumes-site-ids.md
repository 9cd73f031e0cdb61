# An empty disk during the upgrade from 0.3.1 created wrong site ids

Found by independent testing of the operator's tools. The node took the ids from the positions in its file, kept them after the upgrade, and imposed them with its first change.

**Cause.** Release 0.3.1 does not send site names, and two documents of version 1 were never compared.

**Fix.** Such a document is marked as assumed. The first other version 1 replaces it, and it replaces none.

**Cost.** Until a second node is upgraded, the node can still acknowledge a segment whose copies are in one region; the holders then repair it.

**Test.** `DocumentExchangeTest.AnyVersion1ReplacesOneWithAssumedSiteIds`.

# With two sites, a restart lost a start that waited for its lost registrar

**Found by** independent testing of [the copy of a start](bug-start-is-lost-with-the-sole-registrar.md).

**Symptom.** The registrar's site was lost just after an acceptance. The event list omitted the broadcast without naming an unreachable cell, and after a restart of the other site the broadcast never had events.

**Cause.** The other site logs a copied start only once the registrar has answered or has been removed, and kept it in memory until then.

**Fix.** It syncs the copy before its reply, reads the copies at boot, and erases each in the transaction that logs it. While a fact waits for the absent member, a reader's reply carries it, and the reader lists the region in `unreachable_cells`.

**Cost.** One more sync for each start with two sites, and one more lookup for each logged start. Neither was measured on real disks.

**Tests.** `TwoSiteEventTest.CopiedStartSurvivesARestartWhileItsOnlyVoterIsLost`, `CellIsUnreachableWhileACopiedStartWaitsForItsVoter`.

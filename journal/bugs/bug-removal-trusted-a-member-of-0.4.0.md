# An unforced removal trusted an emptied member of release 0.4.0

**Found by** a review of [the fix for a lagging member](bug-removal-relied-on-a-lagging-member.md).

**Symptom.** As there, the last copies of acknowledged segments were removed, if the member with the empty disk ran 0.4.0.

**Cause.** That release does not report that a shard lacks records. As a site's advertiser it also drops that flag of other nodes, and it copies no segment before it leaves.

**Fix.** No unforced change removes a node while any running node has that release. A change that has begun waits.

**Cost.** Upgrade the running nodes before a removal. A change that is sent to a node of 0.4.0 still has only that release's checks.

**Tests.** `ChangeSafetyTest.RemovesNoStoreWhileANodeRunsAnEarlierRelease`.

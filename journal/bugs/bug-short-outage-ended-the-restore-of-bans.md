# A short outage ended the restore of the bans

**Found by** independent testing of the operator's procedures.

**Symptom.** With two sites, a link failure of 1.5 s just after the registrar had started with an empty disk left 0 of 20 bans.

**Cause.** The reset needed an answer from the other node at any time since the boot, but the restore asked only the nodes that were reachable at the reset, and ended when they were not.

**Fix.** The restore waits for every node that has answered the survey, until it has sent its copies or has left the topology.

**Cost.** If that node fails for good in between, the cell stays closed. A restart of the registrar then logs the silent node and how to declare its loss.

**Tests.** `RestoreWaitsForANodeThatFailsAfterTheSurvey`.

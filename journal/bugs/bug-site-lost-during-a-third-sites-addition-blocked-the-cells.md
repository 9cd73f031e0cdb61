# A site that was lost while a third was being added blocked the cells for good

**Found by** independent testing of operator procedures.

**Symptom.** Both cells stopped with that site. After a restart of the survivor, neither `apply --force` nor `zephyr recover` helped.

**Cause.** The cells grew to two members before the third site had started, and waited there. Their second member stayed marked as a newcomer, so the planner wanted to remove it before the lost one.

**Fix.** A cell of one grows only once every member of its target runs. A newcomer that has voted loses its mark even while the next step waits. `--force` rebuilds a cell whose only available member is a newcomer that cannot recover.

**Cost.** At most one more version for each waiting step.

**Tests.** `ThirdSiteTest`.

# After a pause, a node served a live list as old as the pause

**Found by** independent testing under overlapping faults.

**Symptom.** A list had an `age_ms` of 10,771, against the bound of 4,500.

**Cause.** A collection that the pause had interrupted was cached from its end.

**Fix.** Its lifetime starts at its timeout at the latest, and one that has already expired is collected again.

**Cost.** None.

**Tests.** `test_paused_node_serves_no_old_live_list`.

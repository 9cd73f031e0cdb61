# The recording of an edge that the catalog did not know never completed

**Found by** independent testing of client histories under faults.

**Symptom.** An edge was cut off for 45 s just after it had accepted a publisher. Its segments were stored at its return, but 9 of 28 such broadcasts got no `recording.completed`.

**Cause.** The check of a recording asked only the nodes that the catalog named. The edge's announcement was lost, so the check found no node and no segment, and ended for good.

**Fix.** The registrars' facts name the edge of each session, the stored events keep those, and the check asks them too.

**Cost.** About 6 bytes for each stored event. Events that 0.4.0 has logged name no edge.

**Tests.** `RecordingCompletesIfItsEdgeIsCutOffBeforeTheCatalogKnowsIt`.

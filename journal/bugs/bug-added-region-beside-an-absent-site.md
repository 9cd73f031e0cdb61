# A region that was added while a site was down made every node unhealthy

**Found by** independent testing of the operator procedures.

**Symptom.** One of three sites was down, and a fourth was added in a new region. Both running nodes answered 503 at `/healthz`, and that region's names had no replay and no acknowledgement.

**Cause.** Only two registrars could stand in for the new cell, so its catalog and its event log took the absent site as their third member. Members without a recovered quorum recover only from all others.

**Fix.** That rule protects votes that a boot may have lost. A running node that sees the cell's creation has cast none, so the first members recover from all reachable ones, if those are a majority.

**Cost.** None. The region's listings still wait for its first node, since two regions are silent until then.

**Tests.** `WidenedCellTest`.

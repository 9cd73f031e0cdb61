# An edge that had missed a reload reported the segments of added nodes as lost

**Found by** independent testing of operations.

**Symptom.** After two nodes had been added, an edge with the former topology answered HLS with 200 and 2 of 4 segments, and listed the others as lost.

**Cause.** A holder outside the local topology counted as absent since the edge's start, like one that has been removed.

**Fix.** The members of the index name the holders that they reach. A listing awaits such a holder, so HLS and the admin API answer 503 until the reload.

**Cost.** One optional field. If no answering member knows the added node either, the loss is still stated.

**Test.** `MissedReloadTest.StatesNoLossOfAHolderThatTheTopologyLacks`.

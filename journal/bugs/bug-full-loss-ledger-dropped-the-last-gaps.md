# A full loss ledger dropped the gaps that no listing can infer

Found by a review of the bounded tables, and reproduced in virtual time.

**Symptom.** An edge without disk space and without a catalog quorum lost 17,000 segments. Later listings stated no loss for the end of that broadcast, nor for a whole other one.

**Cause.** Beyond 16,384 records the ledger dropped each new gap, and its file had the first 5,000 by id. A listing infers a hole from a later entry, so the newest gap of each broadcast is the one that matters.

**Fix.** A full ledger replaces the previous gap of the same attempt, and the file starts with the last gap of each. Spilling is impossible, since the ledger exists for disks without a free byte.

**Cost.** A hole of over 64 indexes is listed as one gap; the node's count of lost segments stays exact. Memory grows by one record for each broadcast with an uncommitted gap, and a crash keeps about 5,000 of those.

**Test.** `SpoolTest.FullLedgerKeepsTheLastGapOfEachBroadcast`.

# Retention moves the clip of a broadcast that nobody has listed

**Found by** independent testing of the fixes to listings.

**Symptom.** `generation=N&start=20` had segment 138 after the first 128 had expired.

**Cause.** A trim counted only the entries with positions, which readers commit.

**Fix.** It also counts the other entries of the broadcast in which it ends.

**Cost.** None.

**Test.** `TrimOrderTest.CursorDoesNotDependOnWhetherTheEntriesHavePositions`.

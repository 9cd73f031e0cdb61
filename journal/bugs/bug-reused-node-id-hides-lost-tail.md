# A reused node id hid the lost end of a recording

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, sin/2 took the index of the failed sin/1. `zephyr replay` exited with 0 after 4 of 9 segments. A replaced disk had the same effect.

**Cause.** With one region the index named only holders, by node id. The holder's id answered, so `check_extent` found no silent holder.

**Fix.** With one region, a store verifies an extent at once after each write, and that registration marks its segments as `stored_segments`.
A marked segment that no store lists and retention has not deleted is missing, whichever nodes answer. Taking every holder without segments for
a replaced one would have been wrong: a holder is registered before its write, which can fail.

**Cost.** One registration and index commit for each segment, as with two regions, and 16 bytes of memory for each index entry. The field is optional, and older
members drop it. A corrupt or deleted sole copy is now stated as lost too, so `zephyr replay` exits with 1. A segment has no mark for one round trip after its sync, or while the
index has no quorum; until then only a silent holder reveals its loss.

**Tests.** `StatesLossOfARemovedStoreWhoseNodeIdIsReused`, `SoleCopyLossTest`.

# The index forgot a recording that a holder retained

Found by independent testing of storage and of operations.

**Symptom.** With a short `retention_s` on the index members and one holder, the other holder's copy was unlisted after about 140 s.

**Cause.** The entry's lifetime came from the member's verification interval, while the remaining holder registers hourly.

**Fix.** Each registration carries the node's retention, and the lifetime follows from the longest.

**Cost.** With the fields for retained segments, an entry takes 32 more bytes of memory.

**Test.** `ListingCheckTest.KeepsEntryForHolderWithLongerRetentionThanTheMembers`.

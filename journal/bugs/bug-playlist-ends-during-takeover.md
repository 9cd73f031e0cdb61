# A running playlist ended during a takeover

Found by independent testing of connectors and of client histories.

**Symptom.** Until the new broadcast stored a segment, the playlist had `EXT-X-ENDLIST`; then it grew again.

**Cause.** The registrar's generation was compared with `==`, and the recorders' with `>=`.

**Fix.** All sources go into one set of running generations, from which both flags of a segment follow.

**Test.** `StorageActorTest.ListingTellsOfLaterBroadcastThatHasNoSegmentYet`.

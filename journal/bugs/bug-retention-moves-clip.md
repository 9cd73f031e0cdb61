# Retention moves a clip

**Found by** independent testing of situations that users of other servers report.

**Symptom.** `generation=N&start=300&end=310` had the seconds 556 to 566 once the first 256 s had expired.

**Cause.** Clip times counted from the first remaining entry.

**Fix.** The trim cursor has the trimmed duration of its broadcast, which a clip with `generation` counts.

**Cost.** For a partly expired broadcast, the times differ from those that a player shows.

**Test.** `HlsListingTest.TrimMovesNoClipOfASelectedBroadcast`.

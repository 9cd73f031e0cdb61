# One holder's retention disabled the listing check of an extent for good

Found by independent testing of operations.

**Symptom.** One holder deleted its copy and was refilled. When both holders stopped, the recording was listed as empty with status 200.

**Cause.** `is_expired` never clears, and the check skipped such entries.

**Fix.** A holder that finds the flag set registers the segments that it retains, and the check expects those. A later deletion raises
`expiry_count`, which empties that set, so entries still merge in any order.

**Cost.** New fields in an entry, which older members ignore, and a second round for these registrations.

**Tests.** `ListingCheckTest.ExpectsSegmentThatOneHolderRetainsAfterAnotherHasDeletedIt` and `StatesNoLossAfterEveryHoldersRetention`.

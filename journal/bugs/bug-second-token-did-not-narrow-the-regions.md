# A claim's token did not narrow the regions of a recording

**Found by** independent testing of [the fix for a replacement token](bug-replacement-token-was-not-watched.md).

**Symptom.** A ticket was requested with `record_regions` east and west, and claimed with a token for east. West stored copies.

**Cause.** The second limit applied only if the first token had none.

**Fix.** Only the regions of both apply, and the claim is refused if there are none.

**Cost.** None.

**Tests.** `NativeSessionTest.RecordsOnlyInTheRegionsThatBothTokensAllow`.

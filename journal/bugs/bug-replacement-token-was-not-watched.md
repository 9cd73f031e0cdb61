# The token of a native claim was neither watched nor read

**Found by** a review of the revocations.

**Symptom.** A native publisher got its ticket with one token and claimed with another. A revocation of the second did not close it, and the broadcast was recorded although that token said `"record": false`.

**Cause.** The publication only verified the second token.

**Fix.** A revocation of either token closes the publisher, and the second one's recording claims can add restrictions.

**Cost.** None.

**Test.** `NativeSessionTest.AppliesTheClaimsAndTheRevocationOfAReplacementToken`.

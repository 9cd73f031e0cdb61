# Refused bytes were replayed in place of an acknowledged segment

**Found by** independent testing of storage.

**Symptom.** A publisher resumed at another edge and uploaded other bytes under an acknowledged index. The upload counted as a
conflict, yet that edge stored and replayed it.

**Cause.** Both copies were written in parallel, and the local one stayed after the other store's refusal. Two stores without the
original would even have acknowledged the new bytes. Repair also took any copy with the same index for a second copy.

**Fix.** A resumed session, or one that repeats an index, first reads the extent's marks from the index. For a marked segment it
compares checksums with the holders before it writes. Repair compares checksums with all holders, and deletes a local copy if two regions
agree on other bytes.

**Cost.** One more round trip to the cell for the first segment of each extent of a resumed session.

**Limit.** The index has no checksums. An edge that reaches neither the index nor a holder stores the other bytes, and replays them
until it reaches the holders again (`KnownIssueIsolatedNodeReplaysNoOtherBytesUnderAcknowledgedId`). It cannot tell them from a new
segment; withholding every unverified copy has not been tried.

**Tests.** `ReplicationTest.ResumedSessionStoresNoOtherBytesUnderAcknowledgedId` and
`DiscardsOtherBytesThatAnIsolatedNodeStoredUnderAcknowledgedId`.

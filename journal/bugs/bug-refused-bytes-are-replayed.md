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

**Further fix.** An edge that reached neither the index nor a holder, or had no memory for the segment, stored the other bytes without
the comparison and replayed them. It now stores nothing until it has compared.

**Its cost.** While the index has no quorum, a resumed session's segments of new extents stay in the edge's memory and in the client's backlog.
Beyond `max_pending_bytes` the edge reports them as lost, and the client uploads them again.

**Limit.** The index has no checksums. Once every holder has been absent for `replacement_delay`, an upload is taken as the lost segment.

**Tests.** `ReplicationTest.ResumedSessionStoresNoOtherBytesUnderAcknowledgedId`, `IsolatedNodeReplaysNoOtherBytesUnderAcknowledgedId`,
`StoresNoOtherBytes*` and `DiscardsOtherBytesThatAnIsolatedNodeStoredUnderAcknowledgedId`.

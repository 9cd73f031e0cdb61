# One holder's retention hides another holder's segments

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, a native publisher changes nodes inside an extent. Retention deletes the first node's part, and the second node fails.
`zephyr replay` exits with 0 after 1 of 11 segments. They return with the node. Release 0.3.0 answers 503.

**Cause.** The deleting holder registers `is_expired`, which clears `retained_segments` of the whole extent. With one region it skips `query_holders`,
so the other holder registers its segments again only at its next verification, up to 1 h later.

**Open.** No fix has been tried, for lack of time. Notifying the other holders would cover only those that are up at the deletion; a complete fix needs expiry per segment in the index.

**Test.** `SoleCopyLossTest.KnownIssueStatesLossAfterAnotherHolderHasDeletedItsPartOfTheExtent`.

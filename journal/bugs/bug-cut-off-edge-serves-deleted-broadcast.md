# A cut-off edge serves a deleted broadcast as a partial replay

**Found by** independent testing of the catalog and of the control API.

**Symptom.** Any viewer who added `partial=1` at an edge that had been cut off during a deletion got the whole broadcast, without a time limit.

**Cause.** A partial replay needed no answer from the catalog.

**Fix.** It needs answers from a read quorum of the members, which may be catching up; one of them has the deletion. Only a token with the claim `replay_without_quorum` gets one without. No rule on the reachable nodes can replace that claim: an edge cannot tell lost members from ones that have deleted the broadcast beyond a partition.

**Cost.** A replay after the loss of most members needs that token, also with anonymous replay.

**Test.** `DeletionCheckTest`, `TokenTest.OnlyAValidTokenWithTheClaimAndItsGrantReplayWithoutQuorum`, `test_replay_needs_the_option_without_a_quorum`.

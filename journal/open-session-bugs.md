# Session bugs that remain open

Each has an expected failure.

| Test | Cause | What a fix needs |
| --- | --- | --- |
| `DistantNextEdgeStallsViewersForUnderOneSecond` | The stall is the client's 500 ms, a round trip to the quorum, and the longer path to the viewers. | No session can be accepted in less than that round trip. So it needs a faster failover of the client, or frames that travel during the claim and wait at the viewers' edges for its result. In the test, 500 ms, 2 × 166 ms to the second-nearest member and 173 ms to the viewer add up to 1,005 ms; the measured stall is 1,054 ms. |
| `key_removal_ends_running_clients` | Removing a key revokes its tokens and grants, which is how a leaked key is withdrawn. | An edge cannot tell a client that started with the key from one that has just forged a token with it. Letting the ticket alone resume [was rejected](token-expiry.md#publishers) for that reason. |
| `test_revocable_rs256_token_fits_into_an_srt_stream_id` | SRT's handshake has 512 bytes for the stream id. The token has 495, of which the signature takes 342. | Without the optional `typ`, the test's id would still have 518 bytes, and the signature of a 4,096-bit key alone has 683. Only a token that the relay looks up would fit, which is a new feature. |
| `KnownIssueMovesACellAfterAStopWhileOneVoterStaysDown` | A voter cannot tell its disk from a snapshot. | [No protocol can do better](configuration.md#a-change-after-a-restart-of-most-voters) while it tolerates a minority of lost disks. |
| `FollowsTheDeclarationOfAMemberThatHasSentItsRecoveredState` (passing) | A restarted registrar does not vote while one of the other two is absent. | Its disk may be a snapshot from before a vote that it shared only with the absent member, and no reachable node need have witnessed that vote. Voting would then admit a second publisher. |
| `slow_claim_expires_held_keyframe` | In a drain, frames wait for the claim at the next edge. SRT and HTTP-FLV have no message that moves a client. | Sending to both edges until the acceptance, which was not attempted. Nothing in the relay can move the other clients. |

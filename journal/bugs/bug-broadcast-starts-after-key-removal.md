# RTMP and WHIP publishers started a broadcast after their key's removal

Found by independent testing of the clients and connectors.

**Symptom.** A publisher that connected before a reload removed its key, and sent its first frame afterwards, was accepted.

**Cause.** Only the native protocol verified the token again before a claim.

**Fix.** `Publication::claim_stream` does that for every protocol.

**Cost.** A second signature check for each RTMP, SRT or WHIP broadcast.

**Test.** `StartsNoBroadcastAfterRemovalOfTokenKey`.

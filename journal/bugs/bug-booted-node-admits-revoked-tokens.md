# A booted node admitted revoked tokens after 5 s

**Found by** independent testing at the limits; the cut-off case was a documented exception.

**Symptom.** A node that needed over 5 s to load its disk admitted a revoked token at once. So did any node that was cut off for 5 s after its boot, and with an empty disk it admitted every revoked token.

**Cause.** A timeout declared the list of revocations complete, and it started before the disk was loaded.

**Fix.** Only other nodes complete the list, or the operator's `zephyr recover`. The 5 s start at the first iteration, and only end the node's unhealthy period, so that a deployment without revocable tokens keeps its availability. Making a node unhealthy again once it has refused a token failed independent testing: one viewer then withdrew every edge.
Completing the list once all sites but one have answered was rejected: a confirmed revocation is at two sites, and the other one may have an empty disk.

**Cost.** If no running node has the complete list, as after a restart of the only surviving site or of every node, tokens with `uid` or `jti` are refused until every node has started or the operator declares the loss.

**Tests.** `RevocationServiceTest.IsolatedNodeCatchesUpOnlyWhenItReturns`, which replaces a test of the timeout; `SlowStartShortensNoWaitForOtherNodes`; `IncompleteNodeServesOtherTokensAfterFiveSeconds`; `DeclaredRevocationLossTest`.

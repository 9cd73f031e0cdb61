# Enabling the webhook at one registrar discarded the backlog of the others

Found by independent testing of the control API. The table was added node by node while the receiver failed, and none of 10 refused events was posted again.

**Cause.** A member with a new webhook starts at the end of its log, and advertised that position as delivered.

**Fix.** A member also advertises how far it has skipped. A peer with a backlog in that range ignores the position and says so, and the member then moves back to the peer's position. Leaving the backlog to that peer alone would have lost it with the peer.

**Test.** `EventTransferTest.LaterWebhookOfOneMemberKeepsTheBacklogOfTheOthers`.

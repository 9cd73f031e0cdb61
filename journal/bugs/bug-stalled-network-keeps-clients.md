# A host whose network stalls keeps its clients

Seen in the runs of 300 and 1,000 relays. Viewers and publishers of such a host stalled for seconds.

**Cause.** The smoothed round trip hid repeated stalls, and a standing queue needed 2 s of confirmation.

**Fix.** Both count as lag, whose verdict moves the clients. [stalled-networks.md](../stalled-networks.md) has the design, the figures and what stays open.

**Cost.** More takeovers on a fleet with steal: about a fifth more sessions in a run of 300 relays.

**Tests.** `SlowHostTest`, `SlowHostRoleTest`, `TwoWayQueueMovesThePublisherWithinOneSecond`, `SiteBehindAQueueDeliversOrMovesItsClients`.

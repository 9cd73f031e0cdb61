# An edge at its limit of connections or publishers stayed first in `/v1/edges`

**Found by** independent testing of the core.

**Symptom.** With `edge.max_connections = 20`, 9 of 10 HTTP-FLV viewers failed at the node that had their stream, beside two idle nodes.

**Cause.** A node advertised only whether it had room for a viewer's subscription.

**Fix.** `NodeStatus` has `is_at_client_limit`, and edge lists and redirects use such a node only if there is no other. Clearing `is_accepting_clients`
instead would answer the viewers of a lone relay with 503 when it is merely full of publishers.

**Cost.** One optional field in the node status. Older relays ignore it, and an older advertiser does not pass it on.

**Test.** `test_edge_at_a_limit_is_offered_only_without_another`.

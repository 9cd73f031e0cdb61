# An edge at its limit of connections or publishers stayed first in `/v1/edges`

**Found by** independent testing of the core.

**Symptom.** With `edge.max_connections = 20`, 9 of 10 HTTP-FLV viewers failed at the node that had their stream, beside two idle nodes.

**Cause.** A node advertised only whether it had room for a viewer's subscription.

**Fix.** `NodeStatus` has a flag for each limit. Edge lists and redirects use such a node only if its site has no better one, and rank a site at the
connection limit last. A first version hid both kinds while any node had room; independent testing showed that it sent viewers to another continent
because of a publisher limit. Clearing `is_accepting_clients`
instead would answer the viewers of a lone relay with 503 when it is merely full of publishers.

**Cost.** Two optional fields in the node status. Older relays ignore them, and an older advertiser does not pass them on. A request does not
say whether it is a publisher's, so a site that is full of publishers only follows the equally near ones; its refusal names another edge.

**Test.** `test_edge_at_a_limit_is_offered_only_without_another`.

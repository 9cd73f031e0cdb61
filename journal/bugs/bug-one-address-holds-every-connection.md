# One client could hold every connection of an edge

Known from `request-floods.md`: a connection with one request is not idle, so nothing evicted it.

Without an idle connection, a newcomer now evicts the oldest connection of the address that holds the most, if that has more connections than the
worker has addresses, and more than the newcomer's would have. Publishers are exempt, and each counts as an address. The first rule, more than half of the limit,
let two addresses hold everything. Equal shares would evict a carrier's NAT from an edge that is just full of single clients.

Holding all N connections of a worker now takes the square root of N in addresses. No rule can stop every number of them: N addresses with one
connection each are an ordinary full edge. Each connection may buffer about 200 KiB of incomplete requests.

Cost: on a full edge, viewers of such an address have to move to another edge; each viewer's connection stays in a `FairShareIndex`.

Tests: `test_one_address_cannot_hold_every_connection` and `test_two_addresses_cannot_hold_every_connection` in `tests/e2e/test_request_floods.py`.

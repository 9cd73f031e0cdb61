# One client could hold every connection of an edge

Known from `request-floods.md`: a connection with one request is not idle, so nothing evicted it.

Without an idle connection, a newcomer now evicts the oldest connection of another address that holds more than half of the worker's
limit. Publishers are exempt. A smaller share would evict a carrier's NAT from an edge that is just full.

Cost: on a full edge, viewers of such an address have to move to another edge; each viewer's connection stays in a `FairShareIndex`.

Still open: clients at two addresses can hold half each, and each connection may buffer about 200 KiB of incomplete requests.
Expected failure: `test_two_addresses_cannot_hold_every_connection`.

Test: `test_one_address_cannot_hold_every_connection` in `tests/e2e/test_request_floods.py`.

# Two QUIC migrations aborted the relay

Found by reading the assertions of ngtcp2 1.11. An anonymous client makes the relay retire 16 connection ids, acknowledges none,
and migrates twice, once with a new id. The second migration ends the validation of the first and retires a 17th id, and
`conn_recv_pkt` asserts that this error cannot occur.

ngtcp2 exposes neither the count of retirements nor whether a validation is pending, so `QuicConnection` excludes the overlap:
while the peer's id changes, datagrams from other addresses are dropped; and after a migration, a change of the id closes the connection.

Cost: a client that takes a new id at each migration has to reconnect at its second one. A client that keeps its id, as the
library does at a NAT rebinding, or has an empty one, is not affected.

Test: `test_migrations_without_acknowledged_retirements` in `tests/e2e/test_quic_input.py`.

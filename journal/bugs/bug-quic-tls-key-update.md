# A TLS KeyUpdate over QUIC aborted the relay

Found by independent testing of access control. GnuTLS acted on the message, and ngtcp2 asserted when it got a second 1-RTT key.

Neither end uses session tickets, so no TLS message may follow the handshake. Any such CRYPTO data now closes the connection
with `unexpected_message` and does not reach GnuTLS. It costs nothing.

Test: `test_tls_key_update_closes_the_connection` in `tests/e2e/test_quic_input.py`.

# One QUIC Initial aborted the relay

Found by independent testing of access control. A ClientHello without `quic_transport_parameters` failed ngtcp2's assertion
`conn->negotiated_version`: GnuTLS treats the extension as optional, and ngtcp2 1.11 sets the version only when it arrives.

A GnuTLS hook now fails such a ClientHello with `missing_extension`, before any key is installed. It costs nothing.

Test: `test_missing_transport_parameters_fail_the_handshake` in `tests/e2e/test_quic_input.py`.

# No TCP fallback when UDP failed right after the handshake

**Found by** independent testing of the clients.

**Symptom.** Behind a firewall that passes the first packets of a flow, `watch` got no frame.

**Cause.** The token for a tunnel arrives only over UDP, and each new connection chose QUIC again.

**Fix.** After a QUIC session that is silent before its first message, new connections use TCP for 10 s.

**Cost.** An edge that dies in that round trip also moves its client to TCP, for the life of the next connection.

**Tests.** `test_watch_uses_tcp_if_udp_passes_only_the_handshake`.

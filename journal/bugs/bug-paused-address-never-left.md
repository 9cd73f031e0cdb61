# A client never left the paused address of a host name

**Found by** independent testing of the clients.

**Symptom.** A viewer got no frame for 20 s although the name's second relay was healthy.

**Cause.** The paused relay's kernel completed every TCP handshake, and QUIC tried only the first address.

**Fix.** A connection reports its silence, and later ones try that address last. A tunnel goes to the peer of its QUIC session.

**Cost.** None.

**Tests.** `test_watch_reaches_second_address_while_first_relay_is_paused`.

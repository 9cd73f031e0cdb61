# QUIC sessions and their tunnels ignored the limit on unread replies

Found by independent testing of access control: 60 tunnels took 1.2 GiB with WebSocket pings, because every tunnel was read as a publisher.
A session itself queued 65,536 replies.

A tunnel now gets a publisher's limits only when its session has an accepted publisher. A session ignores requests, which the client then
retransmits, while 4,096 + 256 replies are undelivered; 256 alone would allow a client that subscribes to every channel only 256 per round trip.

Cost: a viewer's tunnel is not read while 256 packets wait behind a full socket.

Tests: `test_unread_replies_stop_the_reading_of_a_session` and `..._of_a_tunnel` in `tests/e2e/test_quic_input.py`.

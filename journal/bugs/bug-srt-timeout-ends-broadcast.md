# With a long SRT latency, a lost connection ended the broadcast

Found by independent testing of dependencies. libsrt reports a shutdown and a timeout alike, and the relay took a break within 2.5 s of the
last delivery for a shutdown. Delivery lags by the latency.

A first fix compared the time of the break with the last message's arrival. Independent testing of the edge found that a caller that sends only
keepalives for 5 s and then closes counted as lost, so its broadcast did not end. No timing can tell the two apart. `SrtPacketFilter` now records the
shutdown packet itself.

Tests: `test_long_latency_distinguishes_timeout_from_shutdown` and `test_shutdown_ends_broadcast` in `tests/e2e/test_srt.py`.

# With a long SRT latency, a lost connection ended the broadcast

Found by independent testing of dependencies. libsrt reports a shutdown and a timeout alike, and the relay took a break within 2.5 s of the
last delivery for a shutdown. Delivery lags by the latency.

It now compares the time at which the socket broke with the last message's arrival, which is its delivery less the latency.
A shutdown during a pause of the relay counts as a lost connection from a pause of 2.5 s less the latency on.

Test: `test_long_latency_distinguishes_timeout_from_shutdown` in `tests/e2e/test_srt.py`.

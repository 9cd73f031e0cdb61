# An SRT stream stopped when its latency held over 8,192 packets

Found by independent testing of dependencies, with 25 Mbit/s and 4 s. The relay kept libsrt's default receive buffer.

It now has 65,536 packets, and the documents state that limit. libsrt's tables grow by about 1.4 MB for each connection, by their sizes in its source.

Test: `test_latency_holds_more_than_default_receive_buffer` in `tests/e2e/test_srt.py`.

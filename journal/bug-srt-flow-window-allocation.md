# An SRT handshake allocated memory by its flow window

Found by independent testing of dependencies: a caller with a publish token declared 60 million packets, and libsrt allocated 1.4 GiB.

libsrt has no option for it and shows the field to no callback. A socket filter now cuts the extensions off a handshake that declares more than
262,144 packets, so the relay refuses and counts it as a bad request, before the allocation. Dropping it would make the caller wait for a timeout.

Test: `test_flow_window_is_limited` in `tests/e2e/test_srt.py`.

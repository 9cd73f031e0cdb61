# An SRT handshake allocated memory by its flow window

Found by independent testing of dependencies: a caller with a publish token declared 60 million packets, and libsrt allocated 1.4 GiB.

libsrt has no option for it and shows the field to no callback. A first fix refused handshakes above 262,144 packets with a socket filter.
Independent testing of the edge found that this refuses ordinary callers, such as ffmpeg with `ffs=1000000`. `SrtPacketFilter` now lowers the field to
8,192 before libsrt reads it. That costs nothing, because the window limits only data that the relay would send.

Test: `test_large_flow_window_is_accepted_without_allocation` in `tests/e2e/test_srt.py`.

# An SRT caller's FEC matrix allocated gigabytes

Found by independent testing of the clients: a caller with a publish token and `packetfilter=fec,cols:40000,rows:40000` raised the relay's
peak memory by 1.7 GiB, and stalled another SRT stream for 3.5 s. Version 0.3.0 does the same.

The manual stated a limit of 8,192 packets, but nothing checked it, and libsrt allocates by the declared size on the thread that all callers of
an address share. Its listen callback does not show the filter, so `SrtPacketFilter` reads it from the handshake, with libsrt's rules for
numbers, and the callback refuses a larger matrix with code 1406. That costs one pass over each handshake's extensions.

Test: `test_fec_matrix_beyond_the_limit_is_refused` in `tests/e2e/test_srt.py`.

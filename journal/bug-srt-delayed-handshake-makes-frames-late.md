# A delayed SRT handshake made every frame late

Found by independent testing of live media under faults. After a 2 s pause of the edge during the handshake, every frame
was played 2.4 s after it arrived, without a gap.

**Cause.** libsrt fixes its delivery schedule when it reads the conclusion, and frames were dated by that schedule.

**First fix, replaced.** We measured the error at the first message, counted it against the deadline, and closed the caller above 300 ms.
Independent testing of the edge found that this refuses an ordinary caller. The measurement also went stale: libsrt's drift tracer removes the whole
error after 1,000 acknowledgements, and frames were then dated up to 300 ms too early.

**Fix.** libsrt 1.5.1 has no call that moves the schedule, so `SrtPacketFilter` corrects the packets before libsrt parses them: it measures the delay
at the first data packet and subtracts it from every timestamp. It gets the packets by defining `recvmsg` in the executable. A UDP proxy in front of
libsrt would have needed a thread, a loopback address for each caller and two more system calls for each packet.

**Cost.** A mutex and a table lookup for each SRT packet. FEC parity covers the timestamps, so it is dropped for a caller that needs the correction.
The filter depends on libsrt reading with `recvmsg` into two buffers; the tests fail if a version does not.

**Test.** `test_delayed_handshake_delays_no_frame`.

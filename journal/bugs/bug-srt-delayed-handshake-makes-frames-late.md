# A delayed SRT handshake made every frame late

Found by independent testing of live media under faults. After a 2 s pause of the edge during the handshake, every frame
was played 2.4 s after it arrived, without a gap.

**Cause.** libsrt fixes its delivery schedule when it reads the conclusion, and frames were dated by that schedule.

**First fix, replaced.** We measured the error at the first message, counted it against the deadline, and closed the caller above 300 ms.
Independent testing of the edge found that this refuses an ordinary caller. The measurement also went stale: libsrt's drift tracer removes the whole
error after 1,000 acknowledgements, and frames were then dated up to 300 ms too early.

**Second fix.** libsrt 1.5.1 has no call that moves the schedule, so `SrtPacketFilter` corrects the packets before libsrt parses them: it measures the delay
at the first data packet and subtracts it from every timestamp. It gets the packets by defining `recvmsg` in the executable. A UDP proxy in front of
libsrt would have needed a thread, a loopback address for each caller and two more system calls for each packet.

**Third fix.** Independent testing of the clients found two faults in that. A queue that also delayed the first data packet was not measured, and libsrt's
drift tracer removed only half of it: frames stayed 0.45 s late. And parity, which covers the timestamps, was dropped, so a caller with `arq:never` had no
repair and delivered 138 of 600 frames. `SrtTimestampCorrector` now replaces the tracer: the fastest packet of the last 10 to 20 s sets the schedule. It
gives each sequence number a timestamp, lost ones included, and recomputes the parity's from these.

**Cost.** A mutex and a table lookup for each SRT packet, and 32 KiB for each caller. The time for repairs counts from the least delay of the path, not
from its mean. The filter depends on libsrt reading with `recvmsg` into two buffers; the tests fail if a version does not.

**Tests.** `test_delayed_handshake_delays_no_frame`, `SrtTimestampCorrectorTest`.

# A delayed SRT handshake made every frame late

Found by independent testing of live media under faults. After a 2 s pause of the edge during the handshake, every frame
was played 2.4 s after it arrived, without a gap.

**Cause.** libsrt fixes its delivery schedule when it reads the conclusion, and frames were dated by that schedule.

**Fix.** The span of the receive buffer at the first message gives the error, which is subtracted from every ingest
time. libsrt 1.5.1 has no call that moves the schedule or reads early, and its listen callback cannot ignore a stale
handshake, so the broadcast cannot be made timely. The cost: over 300 ms, the caller is closed with a logged reason and
must reconnect.

**Test.** `test_caller_with_delayed_handshake_is_closed`.

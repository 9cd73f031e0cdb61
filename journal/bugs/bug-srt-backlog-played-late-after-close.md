# An SRT backlog was played late if the caller closed during a pause

Found by independent testing of live media under faults. Up to 57 frames were played up to 3.2 s late, and a clean close
was logged as a timeout.

**Cause.** A broken socket gives no delivery times, so messages were dated by the last empty read. After a pause, that
read raced with libsrt's thread, which was still draining the UDP socket.

**Fix.** Only an empty read after the break counts. A break within 4.5 s of the last data is a close, since a timeout
takes 5 s.

**Test.** `test_backlog_is_not_played_if_caller_closes_during_pause` covers the case, but
also passed without the fix, because it cannot force the race.

# A log file on a hung disk froze the relay and its watchdog

**Found by** repeating the test of [a full log pipe](bug-blocked-log-freezes-relay.md) with a file on a frozen ext4 file system.

**Symptom.** From its next message the relay forwarded nothing, failed `/healthz` and ignored SIGTERM. The watchdog blocked in its own message before the abort.

**Cause.** `poll` reports a regular file as always writable.

**Fix.** If the standard error is a regular file, the relay replaces it with a pipe, which the child process `zephyr-log` copies to the file. A thread
would lose the messages before a crash, and a process with a thread in an uninterruptible write cannot be reaped, so it would not be restarted.
The relay never opens or reopens its log, so a start and a reload need nothing else.

**Cost.** One process. A message reaches the file after a context switch, and a stop on a hung disk takes 2 s longer. If the child is killed,
later messages are lost.

**Test.** `test_hung_log_file_blocks_neither_reload_nor_stop`.

# A full log pipe froze the relay and its watchdog

Found by independent testing of dependencies. Every thread wrote to the standard error and waited, the watchdog too.

`NonBlockingLogSink` polls before each write, drops the message if there is no room, and later logs the count. A writer thread was not chosen,
because a crash would lose the last messages, which explain it.

A regular file needs [a further step](bug-hung-log-file-freezes-relay.md). So does [a write after the poll](bug-log-write-blocked-after-its-poll.md).

Test: `NonBlockingLogSinkTest`.

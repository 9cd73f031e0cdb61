# A closed socket stays in the poller

Found by the soak test: one relay of twelve aborted with "pure virtual method called", 4 ms before the test wrote a sample of its resources.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The relay aborted under client churn. | A connection relied on `close` to leave its epoll set, which happens only when the socket's last reference is gone. The poller then called the destroyed connection. | The connection removes its socket first. |

We infer that the reference was the soak test's, which lists `/proc/PID/fd` as monitoring agents do; there was no core dump. A copy of the descriptor gives the same message every time.

**Cost.** One system call for each closed connection.

**Test.** `test_relay_survives_a_closed_socket_that_another_process_holds`.

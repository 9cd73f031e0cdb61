# A request that timed out at a paused node ran when the node resumed

**Found by** independent testing of the control API.

**Symptom.** A deletion of all recordings, sent to a paused node and repeated elsewhere, erased a broadcast that began 25 s after it. An unban lifted a later ban in the same way.

**Cause.** The kernel accepts connections and buffers requests for a paused process. The server ran whatever it read, and every timeout started at that moment.

**Fix.** `find_stale_request_error` refuses any request but GET whose client has closed the connection, or that arrived over 2 s ago. Both facts come from `TCP_INFO`, which advances during a pause. The router checks it, and so does the control thread after it has read its clock.
The age alone would miss a client with a short timeout, and a request that a partition delayed, which arrives together with its FIN. The close alone would miss a proxy that keeps the connection open.

**Cost.** A client that shuts down its sending side before the reply gets 408 for a change. Two `getsockopt` calls for each change.

**Tests.** `PausedAdminServerTest.ExecutesNoChangeThatItsClientHasAbandoned` and `ExecutesNoChangeThatHasWaitedInTheKernel`.

# An exception in the work for one client ended the relay

Independent testing of access control showed it with an HTTP trailer. Nothing on the workers or the admin thread caught exceptions.

`run_client_task` now encloses the input, timers and output of TCP, QUIC, WebRTC, SRT and admin connections, the events of publishers,
and replay callbacks. The caller closes that connection or fails that request. There is no handler around the event loop: it could not
tell whose state is damaged, and a socket whose wait was not renewed would stay silent. It costs nothing without an exception.

Tests: `HttpConnectionTest.ExceptionEndsOnlyItsConnection`, `AdminServerTest.ExceptionClosesOnlyItsConnection`. No input is known that
throws on the other listeners, so their handlers have no test.

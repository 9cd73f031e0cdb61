# The admin port buffered and parsed bodies of clients without a token

**Found by** independent testing of the control API.

**Symptom.** 250 connections without a token grew a relay by 1,140 MiB. Health checks with bodies of 4 MiB delayed an authorized stop by 5 s.

**Cause.** The token was checked after the whole body, every body was parsed into a tree, and nothing limited the connections.

**Fix.** The token is checked at the end of the header, and without one the body is discarded as it arrives. Closing at once would reset the connection, and hide the 401. A connection that has shown no token is closed by the 4,096th such connection after it.
The body's parser stops at the first structured value, since no field has one.

**Cost.** None measured.

**Tests.** `PausedAdminServerTest.DiscardsTheBodyOfARequestWithoutAToken` and `LaterConnectionsCloseOnlyOneWithoutAToken`.

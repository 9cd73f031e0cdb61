# A slow host lookup blocked the client library

Found by a review of the documents. While the name of one edge was resolved, no stream of the client got a frame or failed over.

**Cause.** `getaddrinfo` ran on the library's only thread, twice for each connection.

**Fix.** `HostResolver` runs one lookup per host on a detached thread. A result is cached for four times its lookup's duration, so a lookup that
outlasts `connect_timeout` serves the next attempt. A QUIC session's tunnel needs no lookup.

**Cost.** A thread for each lookup, and `dlclose` no longer unloads the C library. At the task limit a lookup still blocks.

**Tests.** `test_slow_lookup_delays_no_other_edge`, `test_client_connects_after_lookup_longer_than_its_timeout`.

# A native client stays on rate-limited UDP (open)

**Found by** independent testing of the clients.

**Symptom.** With UDP limited to 30 packets per second, a viewer got no decodable video and stalled for up to 5 s, although TCP was free.

**Cause.** A session opens its tunnel only after silence, and closes it at the first echo of a probe. Keepalives and probes pass the limit.

**Why it is open.** No fix has been built. The same losses come from a slow link, where a tunnel makes the delay worse, so the client would have to
compare the two paths under load. `--transport tcp` avoids the bug.

**Test.** `rate_limited_udp_stalls_viewer`, expected to fail.

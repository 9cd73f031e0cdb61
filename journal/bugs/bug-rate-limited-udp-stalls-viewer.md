# A native client stays on rate-limited UDP (open)

**Found by** independent testing of the clients.

**Symptom.** With UDP limited to 30 packets per second, a viewer got no decodable video and stalled for up to 5 s, although TCP was free.

**Cause.** A session opens its tunnel only after silence, and closes it at the first echo of a probe. Keepalives and probes pass the limit.

**Tried.** Commit b80991f opened a tunnel after two seconds in which over 20% of the packets and some frames were lost, and kept it until it was silent.
With 15 to 60 packets per second, all video arrived from about 4 s on.

**Why it was reverted.** Independent testing showed that a few seconds of loss on the whole link also started that tunnel. With a round trip of 160 ms and 5% loss, TCP then
expired frames without ever being silent: viewers decoded 24 to 76% of the next 30 s, against all of it before. That fault is commoner than a limit on UDP.
A fix must also return to UDP when frames expire in the tunnel. `--transport tcp` avoids the bug.

**Test.** `rate_limited_udp_stalls_viewer`, expected to fail.

**Fixed** by [session resumption](../session-resumption.md) and the changes beside it. Its script is now a plain assertion.

# A native client stays on rate-limited UDP

**Found by** independent testing of the clients.

**Symptom.** With UDP limited to 30 packets per second, a viewer got no decodable video and stalled for up to 5 s, although TCP was free.

**Cause.** A session opens its tunnel only after silence, and closes it at the first echo of a probe. Keepalives and probes pass the limit.

**Fix.** A client also tries a tunnel after two intervals of 1 s in which over 20% of the packets and some frames were lost. An echo closes that tunnel only
while it is silent, which a link that also loses TCP's packets soon causes; the next attempt then backs off. With 15 to 60 packets per second, all video
arrives from about 4 s on. With 25% of random loss in both directions, the viewer keeps its video as before.

**Cost.** The session stays on TCP after the limit has ended, until the tunnel is first silent. On a link with 40% of random loss, 96% of the video was decodable in one run, against 99% before.

**Still open.** The change takes about 3 s. A limit just below the stream's rate causes no tunnel, and about half of the video is lost. A lower threshold would
also move weak radio links to TCP, where they get far less video. The browser player has no such fallback.

**Tests.** `test_viewer_leaves_rate_limited_udp` and `LossMonitorTest`. `rate_limited_udp_stalls_viewer`, now with 90 packets per second, is expected to fail.

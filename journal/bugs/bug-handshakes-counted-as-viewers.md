# A worker refused TLS viewers that it had room for

Found by the comparison of release 0.4.0 with 0.3.1.

**Symptom.** Of 1,000 HTTP-FLV viewers that joined over TLS in 10 s, a worker admitted 660, and 0.3.1 admitted 903. On a faster machine, with 2,000 in 10 s, both admitted about a quarter to a half, and then used under a third of a core.

**Cause.** Each handshake took 3 to 5 ms, because the clients chose P-384. The admission counted that time as the cost of the viewers, although it ends with the arrivals and a refusal follows the handshake, so it saves nothing.
Release 0.4.0 refuses from a mean utilization of 85%, and 0.3.1 from a sustained 90%. Beside handshakes that take half of the core, such a difference decides over many viewers.

**Fix.** The predicted utilization omits the time of TLS handshakes, and so does the refusal of a saturated worker. That worker still reports itself as full, so `/v1/edges` sends later clients elsewhere. It now admits all 2,000, with every frame on time.

**Cost.** While the handshakes last, the admitted viewers share the worker with them. The p99 of the delay in that run was 142 ms instead of 109 ms, with four times the viewers.

**Test.** `ViewerLimitTest.CountsNoHandshakeAsTheCostOfViewers`.

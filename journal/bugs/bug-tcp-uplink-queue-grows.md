# A TCP publisher's queue grew until every frame was late

**Found by** independent testing of the clients.

**Symptom.** On an uplink just below the source's rate, the round trip rose from 40 to 1,294 ms and audio stopped for up to 50 s.

**Cause.** Every 2 s the estimator adopted a round trip that included the stream's own queue, and the window added 80 ms to it.

**Fix.** A drain also holds back frames, down to half of the estimated round trip, and only bytes that were sent after it can raise the estimate.
Halving lets an estimate fall again after another flow's queue has gone.

**Cost.** A saturated publisher behind another flow's queue sends less for one round trip in every 1.5 s.

**Tests.** `TcpUplinkTest` and `TcpUplinkPropertyTest`.

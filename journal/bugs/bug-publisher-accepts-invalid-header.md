# The C++ publisher accepted frames that every edge rejects

**Found by** independent testing of the clients.

**Symptom.** With Unix times as decode times, `Publisher::send_frame` succeeded, the publisher opened 18 sessions in 8 s and recorded nothing,
and a viewer on the same connection lost its edge 8 times.

**Cause.** Only the C API checked the timestamp limit. An edge closes the connection at such a frame, and at an oversized codec record.

**Fix.** `send_frame` returns an error for both, in every rendition. It checks the normalized decode time, so a jump within a broadcast is
still removed. **Cost:** one copy of the `TimelineNormalizer` per frame.

**Test.** `RefusesHeaderThatAnEdgeRejects`.

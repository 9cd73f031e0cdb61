# Each handover added about 90 ms to live FLV timestamps

Found by independent testing of the clients. Both tracks had a hole at each planned drain, although no frame was lost.

**Cause.** The edge separated any two sessions by at least 100 ms, also if the publisher's timeline continued.

**Fix.** A resumed session of the same broadcast keeps the offset, unless its decode times fall or jump. There is no cost.

**Test.** `FlvViewerEncoderTest.KeepsTimestampsAcrossHandoverOfOneBroadcast`.

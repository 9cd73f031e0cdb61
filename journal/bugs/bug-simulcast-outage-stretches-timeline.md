# An uplink outage stretched the timeline of a simulcast publisher

Found by independent testing of the clients. With three outages of 2 s, 33.1 s were recorded as 40.2 s.

**Cause.** Each layer's backlog was merged as soon as its own retransmissions were complete. A trace shows the merged decode times falling
by up to 1.7 s at the next layer's backlog, which the ingest node took for a reset.

**Fix.** The layers are merged in decode order, and a lower one waits while a higher one awaits a retransmission. The top layer never waits.
Merged decode times never fall, so the backlog of a lower layer that is repaired later gets the current time.

**Cost.** A loss in a higher layer delays the lower ones by up to 300 ms.

**Test.** `SimulcastReceiverTest`, `SimulcastMergerTest.DecodeTimesDoNotFallAtBacklogOfDelayedLayer`.

# Frames and gaps of a session followed its `ended`

**Found by** independent testing of live delivery, and under overlapping faults.

**Symptom.** A prefetching viewer got `ended` and then live frames. After a pause of the ingest edge, viewers got the unknown gap, `ended`, and then a numbered gap of the same session.

**Cause.** A subscription did not remember that it had reported the end.

**Fix.** It keeps the epoch of the last `ended`, and writes nothing of that epoch or an earlier one.

**Cost.** A viewer that ends its prefetch after the broadcast's end gets no picture.

**Tests.** `PrefetchTest.NoFrameFollowsTheEndOfItsSession`, `SubscriptionTest.ReportsNothingOfASessionAfterItsUnknownEnd` and `EarlyViewerGetsAShortBroadcastThatItsEndHasOvertaken`.

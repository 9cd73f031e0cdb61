# One failed erasure kept the media and blocked every deletion

Found by independent testing of the catalog.

**Symptom.** After 2 s without a free file descriptor, 60 repetitions got 202, as did the deletions of other streams.

**Cause.** The log dropped the range, and set a flag that nothing cleared.

**Fix.** The log keeps failed ranges by stream, and repeats them each second and at that stream's next sync.

**Cost.** None.

**Tests.** `SegmentLogTest.RepeatsAFailedErasureAndMeanwhileConfirmsThoseOfOtherStreams`.

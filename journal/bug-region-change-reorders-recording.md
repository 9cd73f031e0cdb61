# Adding a second region swapped the halves of a running broadcast

**Found by** independent testing of storage and of operations.

**Symptom.** A native publisher resumed after the full stop that added a second region. The replay had the later half first.

**Cause.** With one region the edge cuts the segments, from index `attempt * 2^21`. With two the client does, and it started at 0.

**Fix.** After a session without acknowledgements, the client's indexes start at the end of that attempt's range. Older clients keep the fault.

**Test.** `PublisherTest.NumbersSegmentsAfterThoseThatAnEdgeHasCut`.

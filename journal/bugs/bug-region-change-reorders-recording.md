# Adding a second region swapped the halves of a running broadcast

**Found by** independent testing of storage and of operations.

**Symptom.** A native publisher resumed after the full stop that added a second region. The replay had the later half first.
After the removal of a region it had the later half twice.

**Cause.** With one region the edge cuts the segments, from index `attempt * 2^21`. With two the client does, and it started at 0.
In the other direction both went on cutting segments.

**Fix.** After a session without acknowledgements, the client's indexes start at the end of that attempt's range. The client now
[cuts the segments with one region too](bug-one-region-omits-dropped-frames.md), except at an edge of 0.3.0, to which it uploads its remaining ones once. Older clients keep the fault.

**Cost.** One new field in the native protocol, which older programs ignore.

**Tests.** `PublisherTest.NumbersSegmentsAfterThoseThatAnEdgeHasCut` and `UploadsOnlyEarlierFramesOnceToEdgeThatCutsSegments`.

# A publisher at an edge that does not record never ended its broadcast

**Found by** independent testing of the client library.

**Symptom.** After a failover to an edge with `record.enabled = false`, `zephyr_end_broadcast` never called `handle_finish`, and viewers saw the stream as live.

**Cause.** The publisher kept the segments of the earlier edge, uploaded them to one that ignores uploads, and waited for their acknowledgements.

**Fix.** It uploads nothing to such an edge. At the end it moves to the edges that it has not seen to refuse a recording. If none is left, it ends the stream and reports the unrecorded segments as an error.

**Cost.** While the only edges that may record are unreachable, the publisher waits for them, as it does if every edge is.

**Tests.** `PublisherTest.EndsAtAnEdgeThatRecordsTheRemainingSegments` and `EndsWithAnErrorIfNoEdgeRecordsTheRemainingSegments`.

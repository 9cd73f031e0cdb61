# A failed write discarded a publisher's unread media

**Found by** a review of [the RTMP acknowledgements](bug-rtmp-acknowledgement-resets-publisher.md).

**Symptom.** A publisher had closed its connection while the edge had unread input, as after a pause. A reply of the edge then failed, and the rest of the broadcast was lost with its end.

**Cause.** A failed write closed the socket. Linux keeps the received bytes after a reset, and returns them before the error.

**Fix.** A publisher's connection is only shut down, and closed by the read that finds its end.

**Cost.** None.

**Test.** `ConnectionTest.ReadsTheBacklogOfAPublisherAfterAFailedWrite`.

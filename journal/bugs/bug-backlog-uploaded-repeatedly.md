# A publisher uploaded its whole backlog every 8 s

**Found by** independent testing of the clients.

**Symptom.** While the second region was down, it sent 303 MiB for 45 MiB of media.

**Cause.** Each segment had its own timeout.

**Fix.** One segment is repeated per timeout, in turn, and each acknowledgement releases the next.

**Cost.** Segments that the edge has lost are repeated one acknowledgement apart.

**Tests.** `PublisherTest.RepeatsOneSegmentPerTimeoutUntilAcknowledgementsResume`.

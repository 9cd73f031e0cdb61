# Cancelled listings kept running

Found by independent testing of storage.

**Symptom.** 1,024 pairs of `ListSegments` and `Close` on one connection took 1 GiB and aborted the relay.

**Cause.** Closing the channel released the request's limits at the edge, but nothing told the storage thread.

**Fix.** Destroying a request's handle sends `CancelRequest`, which erases the listing. An index lookup cannot be recalled, so at most
four run for one stream, and further requests share the next one.

**Cost.** A fifth concurrent request for one stream waits for a lookup to end.

**Tests.** `ReplayLoadTest.CancelledListingsReadNoPageAndShareLookups`, `HttpConnectionTest.CancelsRequestOfClosedConnection`,
`StorageActorTest.CancelledRequestGetsNoAnswer`.

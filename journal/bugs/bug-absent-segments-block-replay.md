# Requests for absent segments blocked all replay at an edge

Found by independent testing of storage.

**Symptom.** With one holder down, a client requested 1,016 absent segments and left. Replay of another stream then failed for 60 s.

**Cause.** Each fetch kept one of 128 slots through 10 s of retries, and outlived its client.

**Fix.** A fetch holds a slot for one round over the holders, and queues again for the next. It ends with its last request.

**Tests.** `ReplayLoadTest.RetriesOfAbsentSegmentsDoNotDelayOtherFetches` and `CancelledFetchesEnd`.

# A receiver that failed some requests throttled the webhook

Found by independent testing of the fix that [halves a failed batch](bug-webhook-backlog-never-drains.md).

**Symptom.** With 502 for every second request, batches alternated between one and two events, and 153 of 600 events arrived in time.

**Cause.** Every failure counted as evidence of a size limit, and halved the batch faster than successes raised it.

**Fix.** Every fifth failure repeats its batch whole. If that succeeds, the size was not the cause, and the limit is reset.
Repeating only the first failure of each series would stay at one event when two of three requests fail. The status is no evidence, since a receiver may answer a large body with any.

**Cost.** A quarter more failed requests at a receiver's real limit.

**Test.** `EventTransferTest.BacklogDrainsToAReceiverThatFailsSomeRequestsOfAnySize`.

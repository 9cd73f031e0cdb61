# A webhook backlog never drained to a limited receiver

Found by independent testing of situations that users of other servers report. After an outage, a receiver with a body limit of 100 KiB, or with 5 ms for each event, got 0 of 1,604 events.

**Cause.** Every attempt posted the same full page.

**Fix.** Any failure halves the batch, since a receiver may answer a large body with any status or with none. A full batch that succeeds raises the limit by an eighth, and the failure of a single event resets it.

**Cost.** One failed request in seven at a receiver's limit. Another registrar takes over after two failures instead of one.

**Test.** `EventTransferTest.BacklogDrainsToAReceiverThatTakesOnlySmallBatches`.

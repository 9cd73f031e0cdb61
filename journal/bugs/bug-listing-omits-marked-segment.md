# A successful listing omitted segments that the index marks as durable

Known from the design of the index, and reproduced by independent testing of client histories.

**Symptom.** With one holder's disk empty and the other holder down, a listing succeeded without 3 of 3 acknowledged segments. After
both copies were destroyed, the segments were simply absent.

**Cause.** A missing mark failed the listing only if two holders were silent, so that a lost segment would not hide the rest of
its stream. A listing could only succeed or fail.

**Fix.** A listing has a third part, its missing segments. HLS and the admin API answer 503 while a silent holder is expected back,
and state the loss afterward. The native list includes them, and the reader reports each as an error. The simulator now checks every
listing that has an index quorum, also while a disk is unrepaired.

**Cost.** HLS of a broadcast that has lost a segment fails for `replacement_delay` after a holder of that extent leaves.

For listings without a quorum, see [bug-empty-disk-hides-down-holder.md](bug-empty-disk-hides-down-holder.md).

**Tests.** `ListingCheckTest.FailsWhenOneHolderIsEmptyAndTheOtherIsDown`, `StatesSegmentAsUnavailableAndThenAsLostUntilItsHolderReturns`
and `StatesLossOfBothCopies`; `HlsListingTest`; `SegmentListResponderTest`.

# The refill tracker searched a map during an erasure

**Found by** AddressSanitizer, in 57 storage and simulator tests.

**Cause.** The predicate of `absl::erase_if` looked up a key in the same B-tree, whose node is incomplete during that call.

**Fix.** The loop before it confirms the stores; it has already emptied the entries whose segments are all local.

**Test.** `ListingCheckTest.FailsWithoutQuorumWhileOneHolderIsRestoredAndTheOtherIsDown` in `make test-sanitize`.

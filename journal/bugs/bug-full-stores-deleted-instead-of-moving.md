# Full stores deleted recordings that other stores had room for

Found by independent testing of the catalog.

**Symptom.** Two limited stores, each beside an unlimited one, deleted 2 of 32 broadcasts without any fault.

**Cause.** If both holders were full, the evictor trimmed before it tried a move. It also trimmed after a move that had failed only because the target was down.

**Fix.** A trim by size follows a failed move, and only if no store without a size limit could complete that move later.

**Cost.** A full store refused writes while that store was down or full, until [the wait got a bound](bug-unavailable-store-stopped-size-retention.md).

**Tests.** `MixedSizeLimitTest`.

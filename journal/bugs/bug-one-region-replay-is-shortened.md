# With one region, a replay was shortened while a node was down

**Found by** independent testing of client histories.

**Symptom.** A stream had broadcasts at two nodes, one of which was stopped. `zephyr replay` wrote 300 of 600 frames and exited with 0, and HLS answered 404 for one broadcast.

**Cause.** Only marked segments counted as missing, and one region marks none.

**Fix.** The index still names each extent's holders. If one is silent, the extent's gaps count as missing, or else its first unlisted segment.

**Cost.** HLS and the admin API answer 503 for such a stream during `replacement_delay`, and then state a loss whose count is an estimate. If no index member
that knows the extent answers, the listing is only marked as partial.

**Test.** `OneRegionListingTest.StatesSegmentOfADownStore`.

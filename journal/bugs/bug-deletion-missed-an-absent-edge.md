# A confirmed deletion missed a broadcast that only an absent edge had

Found by independent testing of the control API and of client histories.

**Symptom.** The deletion answered with `last_generation` 0, its repetition with `is_erased`, and the broadcast was then replayed. With two sites, a deletion in a partition did the same.

**Cause.** "Every broadcast so far" was taken from the catalog and the nodes that answered, whenever the request ran. So a delayed request could also cover a later broadcast.

**Fix.** The registrars supply the last generation as of the request's arrival; see [the design](../erasure-on-proof.md#what-a-deletion-covers).

**Cost.** A round trip to the registrars and their quorum. Registrars of 0.4.0 supply no generation.

**Tests.** `DeletionTest.CoversABroadcastThatOnlyAnAbsentEdgeHas` and `StopsAtAGenerationThatMayHaveStartedAfterTheRequest`.

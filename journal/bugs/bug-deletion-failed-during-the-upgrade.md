# A deletion got a false 503 during the upgrade from 0.4.0

Found by independent testing of the upgrade. It was a regression of [another fix](bug-deletion-missed-an-absent-edge.md), and in no release.

**Symptom.** With one of three registrars upgraded, 5 of 40 deletions got `a broadcast has started since the request arrived`, although none had.

**Cause.** A registrar of 0.4.0 reports no generation, which counted as 0. If only the second read's quorum had the upgraded member, the change from 0 to 1 looked like a new broadcast.

**Fix.** A read tells whether any registrar has reported a generation. If none has, the next read counts conflicts from the arrival of the deletion, and its generation becomes the bound. It fails if an upgraded registrar that answers has reserved a ticket since.
Waiting for the upgraded member was rejected, since its hung disk would fail every deletion. Ignoring its generation was rejected, since that would delete a later broadcast that it knows.

**Cost.** None in an upgraded cell. As before, a quorum of 0.4.0 registrars cannot tell a later broadcast from an earlier one.

**Tests.** `test_deletion_works_with_one_upgraded_registrar` and `ModerationTest.ReadCountsConflictsFromTheArrivalOfItsRequest`.

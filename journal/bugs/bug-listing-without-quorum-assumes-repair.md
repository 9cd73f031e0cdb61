# Without an index quorum, a listing assumed that repair had run

Known from [repaired-losses.md](../repaired-losses.md), and reproduced by independent testing of client histories.

**Symptom.** With the cell down and two holders stopped 25 s apart, a successful listing omitted 3 of 6 acknowledged segments.

**Cause.** Four rules guessed from departure times whether repair had run. It starts after 30 s, and may find no target.

**Fix.** The rules are gone. Each store reports when its segments no longer depend on an absent store, and a pair of silent stores
needs such a report. Reports and sightings travel as ages, so a node that was down cannot revive a report about a store that has
returned since. Reports are kept on disk, so a restart of all survivors does not end replay.

**Cost.** A new request, `RepairReports`, to every node once for each departure that lasts `replacement_delay`, and the metadata key
`storage/1/repair_reports`. Older relays send no reports, so without a quorum the loss of one of them and of a store in another region
fails listings.

That shows in a live upgrade after a site was lost under 0.3.0: a restarted member cannot recover, so its cell has no quorum, and listings get 503 while a node of another region is stopped. With three and
with six sites, a rolling restart of 0.3.0 alone got 503 during the same stops. The two silent stores may have the only copies, so the listing has to fail.

**Failed attempts.** Reports that left within 500 ms were too late for `test_replay_survives_permanent_loss_of_one_holder_after_another`;
they now leave when the count of single-region segments reaches 0. A holder that was lost just after its last copy
still sent none, so a first report now precedes the copies and names the segments that a listing must have
(`ListsWithoutQuorumWhenSecondHolderIsLostAsItsCopyIsSynced`). Requiring a report for every pair would end replay
after an upgrade from a release without reports, so a store that no node remembers needs none.

**Not fixed.** Stores that leave one by one, return beyond a partition and record there look like permanent losses from this side.
The survivors receive the same messages in both histories, and must list in one of them, so they list in both. Only the returning side could prevent the
omission, by acknowledging nothing until every node that may hold a report has dropped it. It cannot tell a cut-off node from a dead one either: with three sites, one
restart that overlaps a permanent loss would end all acknowledgements. That was not built.
Expected failure: `KnownIssueOmitsNoSegmentOfStoresThatReturnBeyondAPartition`.

Such a listing is no longer presented as complete: without a quorum, any silent store makes it partial, which HLS, the admin API, the native protocol and
`zephyr replay` state (`IsPartialWhileStoresRecordBeyondAPartition`). The mark also appears after real permanent losses, until their sites leave the topology, and a reader then
retries an expired segment for 10 s before it skips it.

A client can have the evidence that the survivors lack: an edge on the other side. `ReplayReader` took the first listing, and now asks its other edges while that is partial
(`PrefersCompleteListingOfAnotherEdge`), which costs a connection timeout for each one that is down. C programs read the mark with `zephyr_is_replay_partial`.

A client that reaches only survivors receives the same bytes in both histories, so its exit status and the HTTP status are the same in both. A failure would make every replay after repaired losses of
a cell fail, and `test_replay_survives_permanent_loss_of_one_holder_after_another` requires success there. Both therefore stay successful.

**Tests.** `ListingCheckTest.FailsWithoutQuorum*`, `KeepsEvidenceOfRepairWhenEverySurvivorRestarts` and
`DiscardsEvidenceOfRepairOfStoreThatReturnedWhileEdgeWasDown`; `RandomLossSequenceTest` shows that repaired losses still replay.

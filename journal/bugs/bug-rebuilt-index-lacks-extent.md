# A rebuilt index called a stream complete without an unread extent

Known from [generation-floor.md](../generation-floor.md).

**Symptom.** After a restart of a whole cell without its metadata, a stream was listed without the extent whose holders had been down since.

**Cause.** Unread stores in two regions withheld a member's vote only for a stream without entries. A member that later recovered from
the rebuilding ones did not know of the unread stores at all.

**Fix.** Such a pair withholds the vote for every stream, unless it has a repair report. Nodes record which nodes they have ever seen,
so that a new deployment with two nodes that have never run still lists. A member that recovers from a rebuilding one rebuilds too.
`LossSequenceTest.FailsListingWhileRebuiltIndexHasNotReadEitherHolder` expected a listing while two regions had unread stores; it now
expects a failure until one region has been read.

**Cost.** A member cannot tell a stale disk from a current one. After any restart of a whole cell, its streams are not listed while two
stores in different regions stay down without a report, until one returns or leaves the topology.

**Tests.** `ListingCheckTest.FailsWhileRebuiltIndexLacksOneExtentOfStream` and `ListsInNewDeploymentOfWhichTwoNodesHaveNeverRun`.

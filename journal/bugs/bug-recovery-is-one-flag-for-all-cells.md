# One recovery flag stands for all of a node's cells

Found by independent testing of the overlay and of operations. A complete cell accepted a publisher but had no directory
root, because its members also belonged to cells that could not recover; the viewer was told `idle`. Conversely, a
registrar that could not recover counted towards a quorum, and `/healthz` was 200 while no publisher could be accepted.

**Cause.** The node status had one flag for all registrars, and the health check ignored it. An edge took the absence of
a record for proof that a stream had not started.

**Fix.** The status names the recovered cells. Roots and the health check use them, and a viewer is told `overdue` while
its node reaches no quorum of the stream's cell. Cost: a new status field, which older nodes drop when they pass an
advertisement on; the old flag then applies.

**Tests.** `OverlappingCellTest`, `PartialFailureTest.RegistrarThatCannotRecoverDoesNotCountTowardsAQuorum`,
`FlowMonitorTest.StreamOfUnknownStateIsNotIdle`.

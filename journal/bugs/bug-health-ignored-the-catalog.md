# Nodes were healthy while their catalog acknowledged nothing

**Found by** independent testing of operator procedures.

**Symptom.** With one member of a shard down and another restarted, every node answered 200. `zephyr up` could also report readiness before each cell had a quorum.

**Cause.** The check asked only for a quorum of registrars in some cell, and no node knew whether another's shards voted.

**Fix.** See [the design](../health-check.md). `zephyr up` and `zephyr run` wait for `has_every_quorum`.

**Cost.** Stated there.

**Tests.** `CatalogResizeTest.ShardWithoutAQuorumFailsTheHealthCheckOfItsRestartedMemberOnly` and `NoNodeIsHealthyWhileNoShardHasAQuorum`.

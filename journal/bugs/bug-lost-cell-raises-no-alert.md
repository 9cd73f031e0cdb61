# No alert reported a cell without a quorum

**Found by** independent testing, as a lead.

**Symptom.** A cell had lost its quorum and its streams could not be published, but `/healthz` answered 200 everywhere and no alert named the cell.

**Cause.** Health, `zephyr_session_isolated` and its alert mean a quorum of any cell. That is right for a node: with 503, a load balancer would
remove every edge, and stop the other regions' streams too. Nothing described a single cell.

**Fix.** The gauge `zephyr_registrar_quorum_reachable` for each region, and the alert `ZephyrCellWithoutQuorum`.

**Cost.** One series per node and region.

**Tests.** `CellChangeTest.ReportsTheQuorumOfEachCell`, `test_alert_fires_for_one_cell_without_quorum`.

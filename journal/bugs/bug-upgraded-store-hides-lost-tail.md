# An upgraded store hid the lost end of a recording

**Found by** independent testing of the fixes to listings and playlists; a regression of [the fix for false losses](bug-renumbered-node-reports-loss.md).

**Symptom.** With one region, just after an upgrade from 0.3.0, the failed holder of a recording's end was removed. `zephyr replay` exited with 0 after 4 of 9 segments.

**Cause.** `update_node_id_record` takes a missing record for a renumbering, and any holder outside the topology then counted as that store's former id.

**Fix.** The index [marks stored segments](bug-reused-node-id-hides-lost-tail.md). For segments without marks, the record also has the other nodes of the topology
at the upgrade or renumbering. None of them is a former id.

**Cost.** One optional field, and two bytes of metadata for each node.

**Still open,** for segments that were never marked because their holder or the index ran 0.3.0. If the holder was removed before the upgrade, the index has two
holders, of which one is outside the topology and the other lists segments. A renumbering under 0.3.0 leaves exactly that state without any loss
(`StatesNoLossOfAStoreThatWasRenumberedBeforeTheUpgrade`), so no rule is right for both. Likewise, a replaced holder without marks equals one whose only write failed.

**Tests.** `SoleCopyLossTest`, with `KnownIssueStatesLossOfAStoreThatWasRemovedBeforeTheUpgrade`.

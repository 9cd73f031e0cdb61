# An upgraded store hides the lost end of a recording (open)

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, just after an upgrade from 0.3.0, the failed holder of a recording's end is removed. `zephyr replay` exits with 0 after 4 of 9 segments.
This is a regression of the fix for false losses after a renumbering. That fix stays, because its bug needed no fault.

**Cause,** from reading. `update_node_id_record` takes a missing record for a renumbering.

**No fix tried.**

**Test.** Only that of [its sibling](bug-reused-node-id-hides-lost-tail.md).

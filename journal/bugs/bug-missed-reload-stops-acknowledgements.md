# An edge that missed a cell's reload acknowledged nothing

Found by independent testing of operations.

**Symptom.** The edge was healthy and showed the new cell version, but acknowledged no segment.

**Cause.** Sessions adopt a newer membership from messages; the index used only the file's.

**Fix.** The index uses the cells of the session protocol. It first had announcements of its own, but those
[spread refused cells](bug-restart-applies-refused-cell.md).

**Test.** `StaggeredReloadTest.AcknowledgesAtAnIngestNodeAndMembersThatMissedTheReload`.

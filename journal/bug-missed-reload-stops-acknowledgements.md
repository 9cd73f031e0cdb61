# An edge that missed a cell's reload acknowledged nothing

Found by independent testing of operations.

**Symptom.** The edge was healthy and showed the new cell version, but acknowledged no segment.

**Cause.** Sessions adopt a newer membership from messages; the index used only the file's.

**Fix.** A node that gets an index request for another version announces its membership to the caller, and the older side adopts the newer.

**Cost.** A new request, which older relays refuse.

**Test.** `ReplayTest.FollowsCellAtIngestNodeAndMemberThatMissedTheReload`.

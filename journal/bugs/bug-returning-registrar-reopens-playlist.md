# A returning registrar reopened finished playlists

**Found by** independent testing of client histories.

**Symptom.** A registrar returned from a pause of 20 s. For 15 s, the playlists of broadcasts that had ended meanwhile lost their end and
their last segment, and viewers of those streams were told `live`.

**Cause.** The edge had stopped repeating the release, so the member learned of the end only through its orphan report. A listing took a
broadcast as running if any voter did.

**Fix.** The other members send a returning one the entries that were released in its absence (`ReleaseLog`). If the voters of a lookup
disagree, it waits for the other members, and a quorum that knows no running broadcast decides.

**Cost.** 16 bytes per release, for 15 s or while a member is absent, and at most 8 MB. A lookup whose voters disagree takes as long as the
slowest reachable member. The entries are sent once; the orphan report remains the fallback.

**Tests.** `ClaimTest.ReturningRegistrarLearnsOfAnEndThatTheEdgeNoLongerRepeats`, `ListingCheckTest.BroadcastRunsUnlessAQuorumDeniesIt`.

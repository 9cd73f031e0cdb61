# A paused ingest node ended its running playlist

**Found by** independent testing of client histories.

**Symptom.** During a pause of 3.5 s of an RTMP ingest node, other edges served `EXT-X-ENDLIST`, although the session survived.

**Cause.** A registrar reported a session without a ticket only while its node was reachable.

**Fix.** It reports it until the node has another boot, a quorum ends the session, or the node has been absent for 20 s.

**Cost.** After the loss of such a node, the playlist gets its end and its last segment about 16 s later, as for a native publisher.

**Cells of fewer than three members.** No node reported the broadcast while they and the ingest node were all unreachable, so a pause of 3 s ended the
playlist. Stores now [know of a broadcast's end](bug-cut-off-edge-ends-playlist.md), so they report an interrupted one for `replacement_delay`
(`KeepsBroadcastRunningWhileItsSoleRegistrarIsCutOff`). After the loss of that site, the playlist gets its end and its last segment that much later.

**Still open.** A longer cut (`KnownIssueKeepsBroadcastRunningDuringLongCutOfItsSoleRegistrar`). The remaining site receives nothing in it, as after the loss of
the other site. An open playlist omits its newest segment, which is acknowledged and must be replayable after that loss, so no timeout serves both.

**Test.** `StorageActorTest.BroadcastWithoutTicketRunsWhileItsPausedIngestNodeCanResume`.

# A paused ingest node ended its running playlist

**Found by** independent testing of client histories.

**Symptom.** During a pause of 3.5 s of an RTMP ingest node, other edges served `EXT-X-ENDLIST`, although the session survived.

**Cause.** A registrar reported a session without a ticket only while its node was reachable.

**Fix.** It reports it until the node has another boot, a quorum ends the session, or the node has been absent for 20 s.

**Cost.** After the loss of such a node, the playlist gets its end and its last segment about 16 s later, as for a native publisher.

**Still open.** With a cell of fewer than three members, no node reports the broadcast while they and the ingest node are all unreachable
(`KnownIssueKeepsBroadcastRunningWhileItsSoleRegistrarIsCutOff`). The remaining store knows nothing of a broadcast's end, so keeping the playlist open
would withhold the last segment of finished recordings after the loss of one site.

**Test.** `StorageActorTest.BroadcastWithoutTicketRunsWhileItsPausedIngestNodeCanResume`.

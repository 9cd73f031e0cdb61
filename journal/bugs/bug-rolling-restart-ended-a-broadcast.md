# A rolling restart ended a running broadcast in the events

Found by independent testing of client histories.

**Symptom.** About 20 s after the registrars had restarted one at a time, an RTMP broadcast that kept running got `broadcast.ended`.

**Cause.** The storage thread learned the boot of a session's edge only from a change of the record. An entry that had been rewritten was stored as `live`, so the edge's new claim changed nothing, and the session counted as lost.

**Fix.** A registrar reports every new holder, with the boot id from its heartbeat. Later changes of the same epoch keep that id.

**Test.** `BroadcastEventTest.RollingRestartEndsNoBroadcastThatIsStoredAsLive`.

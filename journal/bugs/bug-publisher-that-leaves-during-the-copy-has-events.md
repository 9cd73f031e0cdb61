# With two sites, a publisher that left during the copy of its start had events without an acceptance

**Found by** independent testing of [that copy](bug-start-is-lost-with-the-sole-registrar.md).

**Symptom.** Without any fault, a client that closed within a round trip of its vote got `broadcast.started` but no `session.started`.

**Cause.** The copy cannot be recalled, but the edge released the claim as an unaccepted one.

**Fix.** The edge accepts the session before it closes it, as release 0.4.0 did at the vote. Frames that the spool has from before the acceptance still become a recovered recording.

**Cost.** None.

**Test.** `TwoSiteEventTest.PublisherThatLeavesDuringTheCopyIsAccepted`.

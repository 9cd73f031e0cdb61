# A superseded ticket resumed after a sole registrar's disk was replaced

**Found by** independent testing of operations.

**Symptom.** Generation 1 was accepted after generation 2 had ended, and its nine new segments were listed before those of generation 2.

**Cause.** A sole member has no peer to recover from, and a name without an entry accepts any ticket.

**Fix.** A sole member withholds its vote for a ticket from before its boot until every reachable store has said whether it has a later generation
of the name (`GenerationFinder`). If one has, that generation becomes the entry's ended record. This also covers a restore of the member. The request is an
ordinary listing that starts above the ticket, so older stores answer it. Refusing all earlier tickets, as for deleted names, would end every running
native broadcast at a disk replacement and lose its unacknowledged segments.

**Cost.** After a restart of a sole registrar, a session resumes one retransmission later: about 200 ms and a round trip (2.46 s after the boot instead of
2.16 s, simulated with a round trip of 80 ms). Each stream costs one listing per store.

Independent testing passed the check by adding a second member first, so a member of any cell now also checks a ticket up to the floor for which it has no entry.
It also passed it with an edge that was paused from before the takeover until after the registrar's restore. Sessions that are still live were exempt, and are now
checked too. They wait for `max_lease` at most, because a store that does not answer takes 3 s per 1,024 streams, which would run them into the orphan timeout.
A later answer revokes the vote, so a superseded session can run until a slow store has answered.

**Tests.** `ReplacedRegistrarDiskTest`.

**No fix is possible** if no reachable store has the later broadcast, as after a restore of every node from an earlier backup. The reachable state then equals that of
a deployment without the takeover, in which the ticket must resume (`KnownIssueRefusesSupersededTicketWithoutTheLaterRecording`).

# A delayed unban lifted a later ban

Found by the audit, and by independent testing of client histories.

**Symptom.** An unban at a cut-off node got no reply. A ban was confirmed at another node, the partition healed within 5 s, and the ban was gone. A delayed stop ended a later broadcast in the same way.

**Cause.** A request was ordered by the generation that it reserved, whenever that happened.

**Fix.** Registrars report the age of the last conflicting request, and the edge compares it with the request's arrival; see [the design](../stops-and-bans.md#delayed-requests).

**Cost.** Such a request gets 503. So does one that waits for a registrar's recovery. Registrars of 0.4.0 report no age.

**Tests.** `ModerationTest.UnansweredLiftingKeepsALaterBan`, `LiftingKeepsALaterBanWhicheverMessageIsDelayed`, `UnansweredBanReplacesNoLaterRequest` and `UnansweredStopKeepsALaterBroadcast`.

# A stream stayed live after the death of its ingest relay

**Found by** killing the ingest relay of an RTMP stream in three sites. After 15 s both survivors said `live`, and no end event came, even after the relay's return.

**Causes.** We expected a race, since it had been seen once. It was arithmetic, and three omissions:

| Cause | Fix |
| --- | --- |
| The 10 s of the orphan timeout began when the registrar forgot the edge, 5 s after its lease. The end came after 15 to 17 s, and a unit test asserted `live` at 14 s. | The timeout counts from the end of the lease. |
| Only a publisher's own edge posted webhooks, so nobody reported this end, nor the one 10 s after a disconnection. | The stream's root registrar posts `session.ended`. |
| If the dead relay was the sole registrar, the survivors kept its last record. | The admin API says `unknown` without a quorum, as viewers are told `overdue`. |
| If that registrar returned with an empty disk, it had no record to send, and the viewers stayed `live` for good. | A report to a new parent carries the watcher's running session. The root ends it after 10 s without a claim. |

**Options that we rejected.**

- Dating the orphan at the lease's real expiry. After a long pause of the registrars, that would end every running session before its edge could claim it again.
  So a registrar credits only the edge timeout.
- An event from each registrar that completes a quorum of reports. Two of three often do.
- A new event type. Programs already treat `session.ended` as final, and would have needed a change.
- Merging the watchers' record into the registrar. An entry with an epoch accepts tickets that a missing one must refuse.

**Cost.** An edge that is paused for 11 to 15 s used to resume its sessions, and now finds them ended, as the documents said. Its native publishers claim again.

**Tests.** `DeadIngestTest` kills each node of five deployments (1 to 6 sites, cells of one, three and five), and leaves it dead or restarts it with or without
its disk: every viewer and registrar says `live` after 9 s and `ended` after 12 s, or 16 s after the restart of a sole registrar.
`test_survivors_end_the_broadcast_and_post_one_event` uses real relays.

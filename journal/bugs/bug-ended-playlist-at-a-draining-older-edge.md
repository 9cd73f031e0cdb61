# An ended playlist lost its last entry during the upgrade from 0.3.1

**Found by** the audit, in one of three upgrades.

**Symptom.** One edge ended a playlist, and another then served it without its last entry and its end, 5 s after that node's planned restart had begun.

**Cause.** The edge was taken for just upgraded, because the audit dates a restart by its SIGTERM. In a repetition, its log shows that release 0.3.1 was still draining, and stopped 2.9 s after the request. That edge had just closed the broadcast's publisher.

**No fix.** This is the known issue of playlists at an edge of that release, which reads no committed positions.

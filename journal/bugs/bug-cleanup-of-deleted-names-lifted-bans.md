# The cleanup of deleted names lifted bans

**Found by** independent testing of the operator's procedures.

**Symptom.** Two sites replaced the registrar's disk, added a region, and restarted one node at a time. Then 0 of 20 bans remained.

**Cause.** A ban that is read back from its copy, or imported with a void epoch, has no epoch. Once any name counts as deleted, a recovery dropped every entry whose epoch or reservation it had not confirmed, and a merge skipped such entries, without a look at the ban.

**Fix.** A recovery forgets a ban only if a quorum of recovered members lacks it. Otherwise it forgets the epoch and the reservation alone. A merge takes every running ban.

**Cost.** If a member is restored from a backup, its whole cell restarts, and a nearly full table has deleted the name since its ban was lifted, that ban returns until it is lifted again.

**Tests.** `RestoredBanTest`.

# A second `zephyr recover` restored no listing

**Found by** independent testing of the operator procedures.

**Symptom.** With the only site of a region down, the two others restarted, and `zephyr recover` restored their listings. After another restart, no declaration did so again.

**Cause.** Under a declaration, a member removes its shards from its marker, so that its next boot does not trust the disk. That boot then took it for [a new member](bug-cell-move-forgot-a-restore.md), whose disk counts for nothing.

**Fix.** The marker keeps those shards in a second list. They show that the member is not new, but not that its disk is intact, and the member is unverified after a boot like any other.

**Cost.** None. Release 0.4.0 ignores the list.

**Tests.** `RepeatedDeclarationTest`.

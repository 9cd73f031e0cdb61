# A registrar never deleted a name

Found by review of the limits. After 20 million names, a cell refused every new one for good.

**Cause.** A name's last epoch is all that refuses its old tickets, which never expire.

**Fix.** A nearly full table deletes unused names, and one number replaces them: the highest deleted generation, which every message carries and every node
stores. New generations exceed it. A registrar votes for a ticket up to it only if it has an epoch of the name, or has reserved that ticket.
So no member may keep an older entry of a deleted name:

| Source of an older entry | Remedy |
| --- | --- |
| A member that missed the last broadcast | Every member merges and syncs the entry before any deletes it. |
| A member restored from a backup | It forgets the epochs up to that number which its recovered peers lack. |
| A former member or home, or a delayed message | Its epochs up to that number are not taken over for unknown names. |

Trusting the edge's word that another member has voted failed: with timeouts under 2 s, 8 of 3,880 random schedules accepted a superseded ticket through a delayed claim.

**A restore during a restart of the whole cell** first brought the older entry back, because no peer had recovered and every member merged it.
Only a minority is restored, so an epoch up to the number now needs a recovered member with an epoch of the name, or a quorum of members with one.
A member stores none before that: a second restart would count it as another holder. Random schedules with deletions, restores and such restarts
failed for 233 of 1,000 seeds before, and for 3 with this rule alone. In those, the empty entry that a refused claim leaves at a recovered member
confirmed a restored reservation. With that fixed, none of 4,900 fails (`RandomFaultTest.KeepsOneLeaseHolderWhileNamesAreDeleted`).
A broadcast up to the number that fewer than a quorum of the restarted members know has to start anew.

**Cost.** 16 bytes per name in memory. A member that has missed a broadcast's start may cast no vote for it until it restarts. Nothing is deleted while a member is down or runs an older release. A publisher that stays away for over 40 s can lose
its ticket, with a probability of the new names in that time over 18 million. After a rollback, the older release accepts tickets of deleted names.

**Tests.** `tests/session/entry_deletion_test.cpp`. The limit has no configuration key, so it was not reached on real processes.

# A catalog member that had missed commits never caught up

**Found by** independent testing of the operator procedures, as the first step of [two](bug-lagging-member-vouched-for-a-lost-disk.md) [other](bug-removal-relied-on-a-lagging-member.md) bugs.

**Symptom.** One member of three was cut off for 5 s, while 40 segments were acknowledged. 70 s after its return it had none of their entries, so they stayed on two disks of three until its next boot.

**Cause.** A write ends at its quorum, and only a boot or a change of the members started a pull.

**Fix.** `ShardComparison` repeats the pull of a boot while the member votes: after the return of another member, and periodically. Merges commute, and a read counts an accepted order only under its own promise, so no vote changes.
It skips the nameless records of an old index, which the members would otherwise give back to each other after erasing them. On real relays, the member had all entries 1.5 s after the cut, and 5.9 s after a pause.

| Option | Verdict |
| --- | --- |
| The writer tells a member that it has missed a commit | Not built. It needs a new message, and the periodic comparison anyway, since the writer can fail. |
| One digest for each shard | Not built. Under continuous writes it always differs. |
| A fixed interval | A shard with millions of names would compare all the time. The pause is 100 times a round's duration, from 1 min to 1 h. |

**Cost.** 8 bytes for each name, other member and round, and the parts that are being written meanwhile.

**Tests.** `CatchUpTest.MemberThatWasCutOffCatchesUpWithoutARestart`, `MemberThatMissedCommitsWithoutAnOutageCatchesUpWithinAMinute` and `Comparison*`.

# Emptied members permitted the removal of the last copy after a move

**Found by** independent testing of the operator procedures.

**Symptom.** A cell had moved to nodes that had no shard in the first topology file. Two of them lost their disks and started with that file, and the operator ran `zephyr recover`. The unforced removal of the absent third was accepted, after which 7 of 16 acknowledged recordings listed nothing.

**Cause.** A node without a shard writes an empty marker, and any marker counted as evidence that a declared member has the records.

**Fix.** Under a declaration, a member lacks the records unless its disk has had the history of that shard.

**Cost.** While a loss is declared and a region is silent, a new member also makes an unforced removal wait.

**Tests.** `EmptiedMembersWithAFileFromBeforeTheirMoveLackTheRecords`.

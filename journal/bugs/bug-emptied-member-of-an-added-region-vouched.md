# An emptied member of an added region vouched for its disk

**Found by** independent testing of the fix for [a change beside an absent node](bug-change-beside-an-absent-node-stopped-listings.md), which had caused it.

**Symptom.** One member had missed some broadcasts, a second lost its disk and started with the first topology file, and the third failed. After `zephyr recover`, 8 of 24 listings had status 200 and none of their acknowledged segments.

**Cause.** The old file gave the emptied node no shard, so it wrote an empty marker at once. The current topology then looked like the addition of its region, whose members count as kept disks.

**Fix.** Only a node that sees the added cell in its first phase takes the region for new.

**Cost.** A member that misses that phase counts as new.

**Tests.** `EmptiedMemberWithAFileFromBeforeItsRegionVouchesForNothing`.

# A full disk went unreported on a node that received no segment

**Found by** independent testing of operations.

**Cause.** Only a write checked the free space.

**Fix.** The periodic file check does too.

**Cost.** One `statvfs` per second.

**Test.** `SegmentLogTest.ChecksTheFreeSpaceWithoutAWrite`.

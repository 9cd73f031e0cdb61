# Segments were acknowledged into a deleted log file

**Found by** independent testing of storage and of operations.

**Symptom.** After a running store's log files were deleted, or replaced by copies, later segments were acknowledged and could not be read.

**Cause.** Writes used the open descriptor, and reads the path.

**Fix.** The log compares the descriptor's inode with the path's before a group commit, to start a new file, and after its sync, to fail it.
A related fault showed in the code: a file that was added under the next number counted as an empty one and was removed. Such a number is now skipped.

**Cost.** Four `stat` calls per group commit.

**Tests.** `SegmentLogTest.WritesToNewFileAfterOpenFileIsDeletedOrReplaced` and `KeepsFileThatIsAddedUnderTheNextNumber`.

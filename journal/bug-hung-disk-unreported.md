# A hung disk was not reported

**Found by** independent testing of operations.

**Symptom.** A store whose block device had stopped answering stayed writable in its metrics and in the network view, so each new session waited 5 s for it.

**Cause.** Only the writer thread changed that state, and it was the thread that hung.

**Fix.** The writer thread publishes a deadline for each operation, and the store is not writable beyond it. The file check makes an idle disk hang too.

**Cost.** A disk that takes over 5 s for one group commit of at most 64 MiB refuses further writes until that commit ends.

**Limit.** Repair does not replace the copies on a hung disk until its node is stopped or the disk returns errors
(`KnownIssueReplacesCopiesOfHungDisk`); no fix has been tried.

**Test.** `SegmentLogTest.IsNotWritableWhileAWriteHangs`.

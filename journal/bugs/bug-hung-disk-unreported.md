# A hung disk was not reported

**Found by** independent testing of operations.

**Symptom.** A store whose block device had stopped answering stayed writable in its metrics and in the network view, so each new session waited 5 s for it.

**Cause.** Only the writer thread changed that state, and it was the thread that hung.

**Fix.** The writer thread publishes a deadline for each operation, and the store is not writable beyond it. The file check makes an idle disk hang too.

**Cost.** A disk that takes over 5 s for one group commit of at most 64 MiB refuses further writes until that commit ends.

**Its copies still counted,** because the store answered inventories from memory. A hung write, read or check now starts a read of one segment, since a frozen file system still serves its copies.
If that read has not returned after `replacement_delay`, the store
reports empty inventories, tells the other holders, and fails its pending reads, which would otherwise occupy every verification. The catalog stays, so the copies
count again when the disk answers. Making them suspect would have stated them as lost, and reread the whole disk. A disk that recovers later leaves third copies.

**Tests.** `SegmentLogTest.IsNotWritableWhileAWriteHangs`, `RepairTest.ReplacesCopiesOfHungDisk`, `CountsCopiesOfHungDiskAgainWhenItAnswers` and
`HungReadsOfOneRepairBlockNoOtherReplacement`.

# The copies on a failed disk counted as durable

**Found by** independent testing of storage.

**Symptom.** A holder's file system failed with `EIO`, or became read-only, while its relay ran. Its segments stayed listed as durable,
nothing was repaired, and they were lost with the other holder's site.

**Cause.** Each read opened the file for writing, and a failed `open` counted as a transient error that left the copy in the catalog.
A segment that nobody read was not looked at before the next scrub pass, hours or days later.

**Fix.** Reads and scans open files read-only. Every error but a lack of memory or descriptors makes the copy suspect. The log checks
one file per second, and all of them after a failure; the store then reads the segments of the failed files at once.

**Cost.** Two 4 KiB reads per second on the writer thread.

**Tests.** `SegmentLogTest.ReportsFileThatCannotBeOpenedAsLostBytes`, `OpensFilesReadOnlyToScanAndRead` and
`ReportsDeletedFileWithoutAnyRead`; `RepairTest.ReplacesEveryCopyOfFailedDiskAtOnce`.

# A power failure was reported as damage

Found by an independent review of the code against its libraries.

**Symptom.** An intact node reported its summary or its manifest, or called a log file unreadable at every boot.

**Cause.** Those files were never synced, and so were empty or had zeros. Zeros in an erasure list parsed as an erasure of 0 bytes, whose empty read passed for an error.

**Fix.** Summaries, indexes and mirror files are created atomically, and the manifest is synced. An erasure of 0 bytes is ignored.

**Cost.** Four more syncs for each log file of 256 MiB.

**Tests.** `SegmentLogTest.ZerosThatAPowerFailureLeavesInTheErasureListAreNoDamage`. The syncs were checked with a shutdown of an ext4 file system, which no test of the repository repeats.

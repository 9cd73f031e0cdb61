# A restored log file with a lower uptime was deleted at once

**Found by** independent testing of storage.

**Symptom.** The only copy of a 7 s old recording was deleted under a retention of 40 s.

**Cause.** The uptimes of another data directory were compared with this one's clock.

**Fix.** `segments/manifest` lists the salts of the files written in the directory. Other files count their age from the boot.

**Cost.** Such a file expires `retention_age` after the first boot that finds it. A directory
without a manifest adopts all its files, as an upgrade requires.

**Test.** `SegmentLogTest.IgnoresUptimesInAFileFromAnotherDirectory`.

# Log files from a rollback counted as foreign

**Found by** independent testing of operations; a regression of [the manifest](bug-restored-file-with-lower-uptime.md).

**Symptom.** After a rollback and a second upgrade, `retention_bytes` deleted recordings in the order of their stream ids. A second rollback to 0.2.0 deleted a recording of
23 s in both regions under a retention of 90 s.

**Cause.** Older releases do not append to `segments/manifest`, so their files lost their uptimes. All their extents got one age, and the clock resumed
before the rollback. 0.2.0 then raised it to the uptimes in those files, which aged the newer segments by the rollback's duration.

**Fix.** If the metadata shows that an older release has run since the last boot, the log adopts its unlisted files, as at the first upgrade.

**Cost.** A file that is copied from another directory during a rollback is adopted too. The older release also takes its uptimes for local ones.

**Test.** `SegmentLogTest.KeepsUptimesInAFileFromARollback`.

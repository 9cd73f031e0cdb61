# A backup of 0.4.0 that `cp -r` wrote back went unnoticed

**Found by** a review of [the detection of restores in place](bug-restore-in-place-went-unnoticed.md).

**Symptom.** A superseded publisher resumed, and listings could omit later segments.

**Cause.** Release 0.4.0 records no identity of its count files, and `cp -r` keeps their inodes and sets a modification time as a commit does.

**Fix.** It also overwrites the catalog's `CURRENT`, which RocksDB creates at each start and never changes. Without a current identity, a modification of that file over 1 s after its creation marks a copy.

**Cost.** Touching that file before the first start of this release counts as a restore. A file system without creation times is not covered.

**Tests.** `CommitMirrorTest.CountOfAnEarlierReleaseWithoutItsTimesIsACopy`; `test_superseded_ticket_is_refused_after_a_restore_of_0_4_0_without_times`.

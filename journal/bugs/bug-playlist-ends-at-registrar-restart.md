# A running playlist ended when its sole registrar restarted

Found by independent testing of storage.

**Symptom.** The playlist had `EXT-X-ENDLIST` until the publisher resumed.

**Cause.** The storage actor learned only of changed session records, not of those on the disk.

**Fix.** It reads them at the boot. With a quorum, only recovered members' records count, because another may have missed an end.

**Cost.** A member reads its cells' session records once more at the boot.

**Test.** `StorageActorTest.ResumableBroadcastStillRunsAfterItsRegistrarsRestart`.

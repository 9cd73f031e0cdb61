# One hung disk kept a finished playlist open

Found by independent testing of storage.

**Symptom.** 45 s after a broadcast that two other stores had acknowledged, its playlist lacked the last entry and `EXT-X-ENDLIST`.

**Cause.** A store reported any pending write as a running recording, and a hung disk's writes stay pending.

**Fix.** A store names its newest pending segment, which counts only while no other store lists it.

**Cost.** An older edge does not read the new field, so it may end a playlist one disk write early.

**Test.** `MediaInfoTest.PendingWriteKeepsStreamRecordingOnlyUntilAnotherStoreHasTheSegment`.

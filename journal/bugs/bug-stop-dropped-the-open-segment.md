# A stop removed a native publisher's last seconds from the recording

Found by independent testing of the control API and of client histories.

**Symptom.** 45 of 145 delivered frames were missing, and a broadcast that was stopped in its first segment had no recording.

**Cause.** With two regions, the edge discarded an incomplete segment and relied on its upload, which a stopped publisher cannot make.

**Fix.** When the stream ends, the edge stores the open segment under its incomplete id, as it does with one region.

**Cost.** None measured.

**Tests.** `ReplicationTest.StoresTheOpenSegmentOfAPublisherThatCanNoLongerUploadIt`.

# A download shows video sideways after a rotation

**Found by** independent testing of situations that users of other servers report.

**Symptom.** The file had status 200 and kept its first rotation.

**Cause.** The plan compared only the video codecs, and a file has one display matrix.

**Fix.** The download compares every keyframe's rotation with its header. Its first part also checks the first segment of each new configuration, so the status is 422.

**Cost.** Up to 12 further segments in the first part. A rotation after more than 6 other configurations closes the connection instead.

**Test.** `Mp4DownloadTest.RefusesARotationBeforeItsFirstPart`.

# A download refuses two broadcasts with the same audio format

**Found by** independent testing of situations that users of other servers report.

**Symptom.** One file that was published over RTMP and then over SRT gave 422.

**Cause.** The checksums of the AAC records differed, because ffmpeg's states the absence of SBR.

**Fix.** A download compares the records themselves, without that statement at 32 kHz and above.

**Cost.** None. The playlist of such a recording still uses MPEG-TS.

**Test.** `Mp4DownloadTest.JoinsAacRecordsThatDifferOnlyInStatingTheAbsenceOfSbr`.

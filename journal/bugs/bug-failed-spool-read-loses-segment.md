# One failed read of an intact spool file lost its segment

Found by independent testing of the core.

**Symptom.** An edge had no free file descriptor for 2 s at the end of an outage. Two segments were listed as lost, although their files were intact.

**Cause.** Every error of a read counted as damage.

**Fix.** A file that exists but cannot be opened is read again each second.

**Cost.** A file without read permission delays the seal of its broadcast until that is corrected.

**Tests.** `SpoolTest.RepeatsAReadThatFailsTemporarily` and `SpoolDirectoryTest.OnlyTheReadOfAnExistingFileFailsTemporarily`.

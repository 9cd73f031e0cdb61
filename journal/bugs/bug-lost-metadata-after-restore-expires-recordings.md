# The loss of restored metadata expired new recordings

**Found by** independent testing of client histories, from the code.

**Symptom.** A node ran on with metadata from a backup, and later lost it. Its copies that were seconds old were deleted at the next start.

**Cause.** The backup set the uptime back. Without a checkpoint the clock resumed at the highest uptime of any record, which was one
from before the restoration, and so aged all later records by the difference.

**Fix.** The clock resumes at the highest uptime in the last log file.

**Cost.** If that file has only repair copies, deletion is delayed once by the age of the youngest.

**Test.** `SegmentLogTest.ClockWithoutCheckpointResumesAtTheLastFile`.

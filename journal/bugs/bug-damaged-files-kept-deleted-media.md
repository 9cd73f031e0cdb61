# Damaged log files kept deleted media

Known from the documents of release 0.4.0.

**Symptom.** `is_erased` was true while a set-aside file, or the torn tail of a log file, had frames of the broadcast.

**Cause.** A deletion erased only known records.

**Fix.** It also erases the bytes that belong to no record, unless they are an intact segment of another stream. A node with unreadable such bytes stays pending. Still open: a restored recovered recording whose stream retention has trimmed since.

**Cost.** Any deletion erases such fragments, which no replay could use. An unreadable log file withholds every confirmation until it is removed. Both were [fixed later](bug-deletion-ignored-the-owner-of-damaged-bytes.md).

**Tests.** `SegmentLogTest.DeletionErasesTheBytesOfNoKnownRecord`, `DeletionErasesAnIntactSegmentWithoutANameOnlyForItsStream` and `UnreadableLogFileConfirmsNoDeletionUntilItIsRemoved`.

# A later trim hid a deletion from a restored node

**Found by** a review of the deletion's paths.

**Symptom.** A node that was restored from a backup kept the recovered recording of a deleted broadcast, if retention had trimmed the stream since.

**Cause.** The only evidence of a request was its trim point or its broadcast's flag. A later trim replaces the first and erases the second, and retention must spare recovered recordings.

**Fix.** The merge that replaces a trim point moves it into the record's head, as a generation below which all are deleted. A trim keeps the flag of a deleted broadcast in that broadcast's own part, which only a read of its generation gets.
The first version kept 128 flags in the head, which every commit rewrites, and raised the bound beyond them; an independent review found that this erased recovered recordings that nobody had deleted. The second forgot the oldest. A record without such a trim keeps the bytes and the digest of release 0.4.0.

**Cost.** One small part for each single deletion, for ever, and a trim reads the broadcasts that it erases.

**No fix is possible** for a trim under 0.4.0. It has left the same record as a trim of a broadcast that nobody has deleted, whose recovered recording must stay.

**Tests.** `TrimmedDeletionTest`.

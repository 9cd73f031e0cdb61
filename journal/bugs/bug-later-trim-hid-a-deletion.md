# A later trim hid a deletion from a restored node

**Found by** a review of the deletion's paths.

**Symptom.** A node that was restored from a backup kept the recovered recording of a deleted broadcast, if retention had trimmed the stream since.

**Cause.** The only evidence of a request was its trim point or its broadcast's flag. A later trim replaces the first and erases the second, and retention must spare recovered recordings.

**Fix.** The merge that replaces either moves it into the record's head: a generation below which all are deleted, and up to 128 single ones. Beyond those, the oldest is forgotten. The first version raised the bound instead; an independent review found that this erased recovered recordings that nobody had deleted. A record without such a trim keeps the bytes and the digest of release 0.4.0.

**Cost.** Up to 1 KB in the head of such a record, and a trim reads the broadcasts that it erases. A trim under 0.4.0 has left no evidence.

**Tests.** `TrimmedDeletionTest`, `TrimmedDeletionLimitTest`.

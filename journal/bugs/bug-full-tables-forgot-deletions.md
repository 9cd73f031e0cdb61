# Full tables forgot deletions

Found by a review of the bounded tables, and reproduced in virtual time.

**Symptom.** After 65,536 later trims at a store, a restore of the catalog and of the other holder brought a deleted broadcast back. After as many later deletions, an edge stored further segments of a deleted broadcast that was still running.

**Cause.** Both tables erased their oldest stream.

**Fix.** `DeletionSpiller` first syncs the oldest trim points to the node's own catalog database. Members that catch up already read every node's records, and no sweep erases a deletion. The fence keeps the streams that the node records.
For any other stream it is only a cache: a resumed session asks the catalog, and a commit is refused there.

**Cost.** Each holder keeps a small record on disk for each name that it has trimmed, as the members do. The tables can exceed their limits by the entries of 10 s, and while the catalog's disk fails.

**Tests.** `FullDeletionTableTest`.

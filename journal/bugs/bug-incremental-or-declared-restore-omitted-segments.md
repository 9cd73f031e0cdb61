# A catalog quorum still omitted segments after an incremental or a declared restore

Found by independent testing of [the first fix](bug-restored-catalog-quorum-omitted-segments.md).

**Symptom.** With the ingest node down, both restored members listed 3 of 6 acknowledged segments with status 200, and `zephyr replay` exited with 0. That happened after `rsync -a --delete` of a backup from the relay's last run, and after a restore into a new directory with `zephyr recover`. After such an rsync of every node, a superseded publisher also resumed.

**Cause.** The only evidence of a copy was the inode of `configuration.bin`. That file does not change with the databases, so rsync left it alone. And a declaration, which must confirm the document, erased the evidence for the catalog too: the member counted as one that had kept its second copies.

**Fix.** The files that repeat the commit counts of the two databases change with every commit, so a restore that rolls a database back must write them. Their identities are recorded beside them. If one of them or `configuration.bin` is a copy, the relay syncs the loss key before it opens the catalog, with or without a declaration. The registrars read the same key.

**Cost.** After a restore of a quorum, `zephyr recover` no longer makes its listings succeed without an absent node; the operator must remove that node. An incremental restore of a registrar quorum now resets its cell, like any other restore. There are two more files, each synced once per boot; the existing formats are unchanged.

This fix [missed a restore in place](bug-restore-in-place-went-unnoticed.md).

**Tests.** `test_restored_members_omit_no_segment`; `test_superseded_ticket_is_refused_after_an_incremental_restore`; `CommitMirrorTest`; `LmdbKeyValueStoreTest.KeepsTheEntriesOfACopyAndStoresItsLoss`.

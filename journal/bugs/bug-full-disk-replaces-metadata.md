# A briefly full disk made the relay replace its intact metadata

**Found by** independent testing of the dependencies.

**Symptom.** ext4 was full for 1 to 2 s during commits. `data.mdb` was set aside as damaged, and replaced by an empty database.

**Cause.** LMDB's `mdb_page_flush` returns `EIO` for a short write, and every `EIO` counted as damage.

**Fix.** `EIO` from a put, a delete or a commit only fails that commit. LMDB reads through its memory map, so an unreadable page still
shows as a crash of the child process.

**Test.** `LmdbKeyValueStoreTest.KeepsDatabaseAfterShortWrite`.

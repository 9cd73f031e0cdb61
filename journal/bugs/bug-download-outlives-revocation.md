# A download outlives its revocation and its deletion

**Found by** independent testing of the control API.

**Symptom.** A client that read 100 kB/s kept its download for 77 s after both.

**Cause.** The edge checked only between parts of 8 MiB, and no longer once it had queued the last.

**Fix.** A download watches its credential as a live viewer does, and asks each second whether the part that it is sending has been deleted. It stays open until the kernel has its last part.

**Cost.** One request to the storage thread for each download and second, and a catalog read every 30 s.

**Test.** `test_revocation_and_deletion_close_a_download`, `DeletionCheckTest.FetchWithoutBytesFailsAfterTheDeletion`.

# A deleted `.damaged` file stayed in the status

**Found by** independent testing of operations.

**Symptom.** The operator deleted a file that had been set aside, and `zephyr_storage_damaged_files` counted it until the next restart.

**Cause.** An entry of the damage report was never checked again.

**Fix.** The log's writer thread removes the entries of deleted `.damaged` files once per second. A status request does no I/O, so a hung disk cannot block it.

**Test.** `SegmentLogTest.StopsReportingSetAsideFileOnceItIsDeleted`.

# A 72 h recording could not be listed across a 250 ms round trip

Found by independent testing of storage.

**Symptom.** `zephyr replay` failed with "no answer within 15 s".

**Cause.** 64 pages were read one after another.

**Fix.** The index's extents divide a holder's list into parallel ranges, one more for each 20 ms of one-way delay and at most eight.

**Cost.** Each range may read up to one page twice.

**Test.** `DistantHolderListingTest`.

# A full disk stopped the retention that would have freed it

Found by independent testing of storage.

**Symptom.** With two sites and one disk without a free byte, every deletion got 503, and no segment expired at either site.

**Cause.** An erasure needs a synced trim point, and the catalog had no space for one.

**Fix.** The catalog holds a reserve file, which it deletes after `ENOSPC` and allocates again once there is room.

**Cost.** 8 MiB. A program that keeps filling the disk can take that space first.

**Tests.** `test_full_disk_still_commits_a_deletion`.

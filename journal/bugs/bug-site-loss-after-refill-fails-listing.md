# A site loss just after a refill failed a complete listing

**Found by** seeds 269 and 7689 of the simulator; not shown on real processes.

**Symptom.** A site lost its disks. Once every acknowledged segment had two copies again, another site failed, and a listing got "could be incomplete".

**Cause.** The failed store had named its segments without a second copy to the emptied stores. Each of those took it for confirmed only if it had all
these segments itself, but repair had sent them to other stores. The next check, within 500 ms, would have brought the confirmation.

**Fix.** An emptied store passes the named segments of the stream to the listing, which succeeds if any stores list them, as with a repair report.

**Cost.** One optional field. The names are in memory only, and a page has at most 256 such extents; without them the listing fails as before.

**Tests.** `ListsWithoutQuorumWhenHolderIsLostAsItHasRepairedToAnotherStore`, and seed 269 in `RegressionSeeds`.

# A site loss just after a refill fails a complete listing (open)

**Found by** seed 269 of the simulator; not shown on real processes.

**Symptom.** Two sites lose their disks in turn. Once every acknowledged segment has two copies again, a third site fails, and a listing gets "could be incomplete".

**Cause.** The listing has no index quorum, and the refilled stores still name the dead store among their `unconfirmed_stores`. `check_listing` then cannot
know that it had sent them everything. The campaign reads the copies from the disks, so it does not wait for that confirmation.

**No fix tried.**

**Test.** `KnownIssueListsAfterASiteLossThatFollowsARefill`.

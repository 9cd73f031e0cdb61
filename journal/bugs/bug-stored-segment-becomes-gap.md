# A listing commits a gap for a copy that it has seen

**Found by** independent testing of slow disks.

**Symptom.** Up to 3 of 200 finished playlists had `EXT-X-GAP` for a stored segment.

**Cause.** The listing ignored that its commit of the copy had failed, and then took the id for a hole.

**Fix.** Such a copy counts as a pending segment.

**Cost.** The playlist waits until a listing or repair has committed the copy.

**Test.** `SealTest.CopyWhoseCommitFailsIsNoGap`.

# An edge that missed a change of regions listed recordings as empty

Found by independent testing of the cell agreement. An edge that kept running while all others restarted with another region stayed healthy, and
answered the listing of a moved name with 200 and no segment.

**Cause.** It asked the name's former home. The index and the health check compared only the cell's region and version.

**Fix.** Index requests carry the digest of the regions, and a replica refuses another one. A store with other regions lists all its extents for
a rebuilding index. Members that report other regions do not count towards the health check's quorum.

**Cost.** 9 bytes per index request. Older releases send no digest, and are served.

**Tests.** `RegionChangeTest.NodeThatMissedTheChangeListsNoRecordingAsEmpty`, `CellChangeTest.AnEdgeThatMissedAChangeOfRegionsIsIsolated`.

# The failure of lane 0 takes down a link whose other lanes work

Found by independent testing of the overlay. With media in one direction on four lanes, dropping lane 0 stalled every
viewer.

**Cause.** The end without load had one active lane, and counted the others as down.

**Fix.** When its active lanes are down, a node activates enough lanes to include one that is up. Those lanes stay open
until lane 0 returns.

**Tests.** `LaneTest.KeepsALinkUpWhoseFirstLaneFailsAtTheEndWithoutLoad`.

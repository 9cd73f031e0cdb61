# The next broadcast removes the last entry of a playlist

**Found by** independent testing of the catalog.

**Symptom.** With anonymous replay, an ended playlist of 5 entries had 4 until the next broadcast's first segment.

**Cause.** A running playlist omitted its last entry even if that entry's broadcast was closed.

**Fix.** It omits only an entry that can still grow. The playlist continues with the next broadcast, as documented.

**Cost.** None.

**Test.** `HlsListingTest.NextBroadcastRemovesNoEntryOfAnEndedPlaylist`.

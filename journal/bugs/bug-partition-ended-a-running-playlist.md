# A partition of two sites ended a running playlist

Found by independent testing of the catalog.

**Symptom.** A name's next broadcast started at the registrar's site during a partition. A reload of its running playlist at the other site got `EXT-X-ENDLIST` after the earlier broadcast, so the player stopped.

**Cause.** That member's order is a prefix of the registrar's, and the playlist took its end for the stream's. For the same reason, a playlist of only the new broadcast got 404, and one that had sorted a late segment got the gap again.

**Fix.** With a stale order, a reloaded playlist ends only if it selects no generation after the last known one. It gets 503 if it was opened with positions that the order lacks. A new playlist still ends, as the replay after a site's failure needs.

**Cost.** If the registrar's site fails between a broadcast's seal and a player's next reload, that player gets every entry, but the end only when the site returns or is removed.

**Tests.** `HlsListingTest.StaleOrderEndsNoPlaylistThatALaterBroadcastCanContinue`, `StaleOrderServesNoPlaylistThatHasSortedFurtherPositions` and `partition_of_two_sites_ends_running_playlist`.

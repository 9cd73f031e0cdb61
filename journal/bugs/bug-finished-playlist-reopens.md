# A finished playlist reopened when the next broadcast started

Found by independent testing of storage.

**Symptom.** The playlist of one generation lost `EXT-X-ENDLIST` and its last entry until the next broadcast stored a segment.

**Cause.** One flag meant "this generation or a later one runs", also for a playlist that no later one can continue.

**Fix.** `is_generation_finished` ends a playlist that `generation=` or a grant limits.

**Test.** `HlsListingTest.LaterBroadcastKeepsOnlyPlaylistOfAllGenerationsOpen`.

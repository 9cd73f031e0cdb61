# A paused one-region playlist regains removed entries

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** A store returns after 40 s, during a pause of the broadcast. The media sequence falls from 5 to 0.

**Cause.** `advance_playlist_checkpoint` recorded a removal only if the end advanced.

**Fix.** A removal alone also makes a new checkpoint. Like any other, it needs a quorum of the cell and is kept for at least 10 min.

**Cost.** One more proposal to the cell for each such removal.

**Tests.** `HlsPlaylistTest.EntriesRemovedDuringAPauseDoNotReturnWithTheirStore`, `tests/e2e/paused_playlist_case.py`.

# A second store outage restores removed playlist entries

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** With one region, a store is down for over `replacement_delay` and returns. The store of the newest entries is then down as long. Entries 10 to 29 become 0 to 10.

**Cause.** Without the checkpoint's anchor, `apply_playlist_checkpoint` falls back to the pin of the URL, even if that pin's anchor has been removed from the playlist.

**Open.** No fix has been tried, for lack of time. No current entry is reachable in this state, so the response would have to be an error or a redirect to a new pin.

**Test.** `HlsPlaylistTest.KnownIssueSecondStoreOutageRestoresNoRemovedEntry`.

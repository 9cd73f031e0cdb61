# The loss of a cell reopens a playlist that ended at a relay of 0.3.0 (open)

**Found by** independent testing of the fix that keeps a broadcast running during a long partition.

**Symptom.** The home region fails 3 s after the broadcast's end, and the playlist still lacks `EXT-X-ENDLIST` 130 s later.

**Cause.** 0.3.0 does not tell the stores of the end, so they take the broadcast for interrupted. It needs the loss of a cell during an upgrade.
We kept the fix, because without it every long partition ends running playlists. No further fix has been tried.

**Test.** `older_ingest_reopens_ended_playlist`, expected to fail.

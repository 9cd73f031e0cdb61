# A lost store renumbers a one-region playlist

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** The ingest node stays down for over 30 s and the encoder moves. Entries 0 to 44 are followed by a new pin with entries 0 to 12.

**Cause.** A checkpoint from the disk can lag behind the served entries, so it must not number the segments that remain after retention.
`try_replace_lost_anchor` took every checkpoint that precedes all listed segments for such a one, although a store's loss has the same effect.

**Fix.** A state that was read from a disk has `is_restored`, also when a member passes it on, and only that causes a new pin. Any other continues with the next number.
An edge with a restored state asks the cell for a later one. A starting edge may reach the cell only during its listing, so it reads again before it
replaces a pin (`HlsListingTest.ReadsTheCheckpointAgainBeforeReplacingAPin`).

**Cost.** One field in `MergePlaylistState`.

**Tests.** `HlsPlaylistTest.LossOfEveryServedEntryContinuesTheSequenceNumbers`, `tests/e2e/lost_store_playlist_case.py`.

`CheckpointOlderThanTheRetentionNumbersNoEntry` now marks its state as restored from disk, since other checkpoints continue.

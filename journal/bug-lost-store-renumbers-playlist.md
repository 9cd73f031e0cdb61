# A lost store renumbers a one-region playlist (open)

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** The ingest node stays down for over 30 s and the encoder moves. Entries 0 to 44 are followed by a new pin with entries 0 to 12.

**Cause,** from reading. `try_replace_lost_anchor` takes the loss of all served entries for retention.

**No fix tried.**

**Test.** `lost_store_renumbers_playlist`.

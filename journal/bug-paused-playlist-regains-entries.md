# A paused one-region playlist regains removed entries (open)

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** A store returns after 40 s, during a pause of the broadcast. The media sequence falls from 5 to 0.

**Cause,** from reading. `advance_playlist_checkpoint` records a removal only if the end advances.

**No fix tried.**

**Test.** `paused_playlist_regains_entries`.

# After one long outage, every short one ends a playlist

**Found by** independent testing of the fixes to listings.

**Symptom.** A publisher resumed after 50 s. Its next outage of 15 s ended the reloaded playlists after 10 s.

**Cause.** The monitor's seal did not say what it had ended, so it also closed the resumed broadcast.

**Fix.** The seal states the broadcast's last id, and closes the positions only while that is the last.

**Cost.** One id for each such broadcast. It is written once every node is upgraded.

**Test.** `ReaderIndependenceTest`.

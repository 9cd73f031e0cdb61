# The WebRTC player showed LIVE whenever it was refused

**Found by** independent testing of the pages. The picture was black, and no reason was shown.

**Cause.** Closing a peer connection presents a black picture, and retries came faster than the badge expired.

**Fix.** Only pictures of a connected session count.

**Test.** `test_refused_whep_player_shows_the_reason_and_is_never_live`, in Chromium.

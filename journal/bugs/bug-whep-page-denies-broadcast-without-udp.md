# Without UDP, the WebRTC player said that nobody is broadcasting

**Found by** independent testing of the pages. The stream was live.

**Cause.** A session whose ICE had not connected looked like one without media.

**Fix.** That state has its own status.

**Test.** `test_whep_player_without_udp_does_not_deny_the_broadcast`, in Chromium.

# The WebRTC player stayed 15 s on an edge that had restarted

**Found by** independent testing of the pages. An edge that stayed down cost 2 s.

**Cause.** Any reply to `/v1/edges` counted as a working session, and the 404 for the session was ignored.

**Fix.** That 404 starts a new session.

**Test.** `test_whep_player_replaces_a_session_that_its_edge_has_forgotten`, in Chromium.

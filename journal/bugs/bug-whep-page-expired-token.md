# The WebRTC player could not fail over after its token had expired

Found by independent testing of the clients. The page showed the token's error at every other edge.

**Cause.** Only the native protocol issued grants.

**Fix.** A WHEP answer, and a `GET` on an open session, carry a renewed grant in `Zephyr-Grant`, and an offer accepts one as `?grant=`. The page
asks every 30 s, which is the cost. An edge of an earlier release ignores the grant.

**Test.** `test_whep_player_reconnects_after_its_token_has_expired`, in Chromium.

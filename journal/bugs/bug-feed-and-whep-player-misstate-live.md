# The feed and the WHEP player showed LIVE without video, and omitted a stop

**Found by** independent testing of the pages.

**Symptom.** The feed showed LIVE on the frozen picture of a paused publisher, and called a moderator's stop an end. After a stop, the WHEP player left a healthy edge. After a navigation back with Sound ticked, it showed LIVE on a paused, black picture.

**Cause.** In the feed, buffered pictures overwrote the `idle` state, and nothing expired LIVE. The WHEP player took the session that a stop closes for a failed edge. The browser restored the tick, which blocks autoplay, and pictures of the paused element counted.

**Fix.** The feed uses the watch page's activity timer. The WHEP player keeps the stop until its next picture, and opens its next session at the same edge. The tick is not restored, and a paused element is not live.

**Cost.** None.

**Tests.** `test_feed_is_live_only_while_its_picture_moves`, `test_whep_player_shows_a_stop_until_the_next_broadcast`, `test_whep_player_plays_after_a_navigation_back`.

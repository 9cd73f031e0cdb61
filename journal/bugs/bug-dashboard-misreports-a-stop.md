# The dashboard hid a failed stop, and reported one as failed that then took effect

**Found by** independent testing of the pages.

**Symptom.** In a scrolled list, the notice of a refused stop was out of view, and the read-only token could not be replaced. At a paused node the notice said "has failed: signal timed out", and the stream was banned 3 s later.

**Cause.** One notice at the top of the list took every error for a failure. The token field appeared only after status 401.

**Fix.** Each stop has its own line in a sticky footer: pending, done, refused by a status below 500, or unconfirmed. Status 403 shows the token field. A list expires after 3.5 s, and long names wrap.

**Cost.** None.

**Tests.** `test_refused_stop_is_visible_and_the_token_can_be_replaced`, `test_unanswered_stop_is_not_reported_as_failed`, `test_long_names_are_whole_and_leave_room_for_stop`.

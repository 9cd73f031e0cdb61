# A trailing slash was a 404, and the feed explained no misspelled name

**Found by** independent testing of the pages.

**Cause.** No route had the slash, and only the watch page had the hint.

**Fix.** Every page accepts the slash. The feed shows the same hint after 4 s, and no longer shows viewers its join time. A WHEP notice names the native transport, as the setting does.

**Cost.** None.

**Tests.** `test_pages_accept_a_trailing_slash`, `test_feed_hints_at_a_misspelled_name_until_its_broadcast_starts`, in Chromium. `test_row_keeps_the_keyboard_focus_and_its_notice_expires` covers earlier fixes of the dashboard.

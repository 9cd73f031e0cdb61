# The dashboard's player kept the browser's error page

Found by independent testing of the pages, by selecting a site whose relay had just died.

**Cause.** The frame was loaded once, and a page cannot see that a frame of another origin has failed.

**Fix.** The player posts its edge as soon as it loads. A frame that has loaded without that message is loaded again after 1.5 s.

**Test.** `test_player_is_reloaded_after_its_page_failed_to_load`, in Chromium.

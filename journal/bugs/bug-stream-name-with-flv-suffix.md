# A stream whose name ends in `.flv` had no watch page

**Found by** independent testing of the clients.

**Cause.** `/live/clip.flv` is documented both as the HTTP-FLV of `clip` and as the page of `clip.flv`, and both streams can exist.

**Fix.** The page is also at `/live/STREAM/watch`. The start page, the publish page and the dashboard use that path for such names only, since older edges lack it.

**Still open.** The short path stays HTTP-FLV. A fix would have to refuse names that released versions accept, or change a documented URL.

**Tests.** `test_start_page_opens_watch_page_of_name_with_flv_suffix`; `stream_name_with_flv_suffix`, expected to fail.

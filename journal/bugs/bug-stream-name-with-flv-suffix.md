# A stream whose name ends in `.flv` had no watch page

**Found by** independent testing of the clients.

**Cause.** `/live/clip.flv` is documented both as the HTTP-FLV of `clip` and as the page of `clip.flv`, and both streams can exist.

**Fix.** The page is also at `/live/STREAM/watch`. The start page, the publish page and the dashboard use that path for such names only, since older edges lack it.

The documents now give `/live/STREAM/watch` as the page's address, and `/live/STREAM` as its short form. To make the short form work for every name, we would have had
to refuse names that released versions accept, or change the URL of HTTP-FLV. Serving the page to a browser's navigation would break the download of every stream's FLV from the address bar. `/live/clip.flv/` is the page too.

**Test.** `test_start_page_opens_watch_page_of_name_with_flv_suffix`.

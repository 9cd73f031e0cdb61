# A stream whose name ends in `.flv` has no watch page (open)

**Found by** independent testing of the clients.

`/live/clip.flv` is documented both as the HTTP-FLV of `clip` and as the page of `clip.flv`, and both streams can exist. A fix would have to refuse names that
released versions accept, or change a documented URL, so we made none.

**Test.** `stream_name_with_flv_suffix`, expected to fail.

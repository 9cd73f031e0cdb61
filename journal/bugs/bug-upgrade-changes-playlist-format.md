# During an upgrade from 0.2.0, a running playlist changed its format

**Found by** independent testing of operations.

**Symptom.** When a holder was upgraded, every entry changed from MPEG-TS to MP4, and ffmpeg stopped playing. A pinned playlist changed back while that holder was down.

**Cause.** Stores of 0.2.0 report no `MediaInfo`. The playlist for such segments set no pin and ignored one.

**Fix.** It redirects to `stored=1`, which keeps it. A pinned request gets 503 while one of its segments has no `MediaInfo`.

**Cost.** A pinned playlist is unavailable, or does not grow, while only stores of 0.2.0 have one of its segments.

**Test.** `HlsListingTest.RunningPlaylistKeepsItsFormatIfMediaInfoAppearsOrDisappears`.

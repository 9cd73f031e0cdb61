# ffmpeg skipped a lost segment and exited with 0

**Found by** a review of the known issues.

**Cause.** ffmpeg does not know `EXT-X-GAP`, and continues after the segment's 410.

**Fix.** By its `User-Agent`, it gets 410 for a playlist that has such a gap, as every client does for the download. `partial=1` gives the rest.

**Cost.** ffplay needs `partial=1` too. A reload is never refused, because ffmpeg would take that for the end and exit with 0 as well. So it still skips a segment that is lost, or found to be damaged, after it has opened the playlist.

**Test.** `test_players_skip_loss`.

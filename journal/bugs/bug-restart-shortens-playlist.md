# A restart during a fast upload shortens a one-region playlist

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** A lone relay restarts repeatedly under a publisher at 12 times real time. The last entry falls from 135 to 83. It holds in real time.

**Cause.** A restarted edge cannot tell an awaited upload from a permanent gap until the publisher's next frame, so it serves the segments after the gap.
That frame then marked them as incomplete, and the playlist dropped them.

**Fix.** A listing distinguishes a segment that only follows an awaited upload or disk write from one that lacks frames. A pinned playlist keeps the former up to its checkpoint.

**Cost.** None. As after any [late segment](bug-late-segment-changes-running-playlist.md), the uploads appear only under the original URL.

**Tests.** `HlsListingTest.AwaitedUploadRemovesNoServedEntry`, `tests/e2e/restarted_relay_playlist_case.py`.

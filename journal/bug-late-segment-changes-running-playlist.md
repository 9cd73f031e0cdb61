# A late segment changed a running playlist

Known from development, and shown by independent testing of client histories.

**Symptom.** An edge was cut off, its publisher moved on, and the edge returned with its last segments. A pinned playlist
gained entries in its middle, which renumbered and moved the later ones.

**Cause.** Each reload was planned from the whole listing, and nothing recorded which segments the earlier responses had lacked.

**Fix.** A pinned playlist keeps its gaps. The newest 16 at the time of the redirect are in its URL (`gaps`), so every edge knows them.
Each edge remembers the later gaps that it has served, for 4,096 pins. The original URL lists everything.

**Cost.** A player that is behind such a gap no longer gets the late segment, unless it opens the original URL again.

**Still open.** A gap that arises after the redirect and is then filled still changes the playlist at another edge, or after a restart:
players keep their reload URL, and stores do not know when a segment became visible. The target duration can rise, and an entry whose
filler came from a deleted segment gets another source.

No stateless edge can keep such a gap. If a cut hid one segment from the first edge only, the second edge gets the same URL and the same listing as
without the cut, and the two cases need different answers. A fix needs the edges to agree on each entry before one serves it, which was not tried.

A fixed target duration has to cover an entry of 120 s, since later keyframe intervals are unknown. That was tried through a proxy: after a pause of the
publisher of 2.5 s, ffmpeg did not reload the playlist for 60 s, instead of 2.3 s.

**Test.** `HlsPlaylistTest.PinnedEntriesOutlastLateSegments`.

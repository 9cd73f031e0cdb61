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

A fixed target duration would have to cover an entry of 120 s, and players would then reload every two minutes.

**Test.** `HlsPlaylistTest.PinnedEntriesOutlastLateSegments`.

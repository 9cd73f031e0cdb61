# A restart during a fast upload shortens a one-region playlist (open)

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** A lone relay restarts repeatedly under a publisher at 12 times real time. The last entry falls from 135 to 83. It holds in real time.

**Cause,** from reading. Probably `find_awaited_upload` misses a gap until the publisher reconnects, and then hides served entries.

**No fix tried.**

**Test.** None of its own.

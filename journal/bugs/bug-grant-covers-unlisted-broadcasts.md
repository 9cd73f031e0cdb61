# A replay grant covered unlisted broadcasts

Found by independent testing of storage and of access control.

**Symptom.** The grant of `index.m3u8?generation=2` opened the playlist and the segments of generation 1.

**Cause.** A grant had only an upper bound, and a segment request checked only its newest stored segment.

**Fix.** A grant names its first generation too (`first_gen`). Playlists, HLS segments and native fetches apply both bounds.

**Cost.** A grant without the claim keeps its meaning until it expires, and an edge of an earlier release ignores the claim.

**Test.** `TokenTest.GrantCoversNoEarlierBroadcast`.

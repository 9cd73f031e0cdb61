# Retention removed the middle of a pinned playlist and renumbered its start

**Found by** independent testing of client histories.

**Symptom.** After a holder's restart, the media sequence numbers 4 to 7 of one URL named the second broadcast, and then the first.

**Cause.** An edge counts back from the pin's anchor, which assumes that retention deletes a prefix. Each store ages its copies by
its own uptime, so a later broadcast can expire first.

**Fix.** The URL carries a 16-bit digest of each of the newest 512 gaps before the anchor. An edge omits everything before a gap that
the pin does not have, since a playlist may lose entries only at its start.

**Cost.** Up to 2 kB of the reloaded URL. The entries before a deleted or lost segment need the original URL.

**Still open.** A deletion after the anchor, which takes a lost segment or a pin nearly as old as the retention, renumbers the later
entries. The URL cannot describe entries that are newer than it, and only a state that all edges share could count them
(`KnownIssuePinnedEntriesOutlastDeletionAfterTheAnchor`).

**Test.** `HlsPlaylistTest.PinnedEntriesOutlastDeletionInTheMiddle`.

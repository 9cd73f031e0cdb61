# Retention removed the middle of a pinned playlist and renumbered its start

**Found by** independent testing of client histories.

**Symptom.** After a holder's restart, the media sequence numbers 4 to 7 of one URL named the second broadcast, and then the first.

**Cause.** An edge counts back from the pin's anchor, which assumes that retention deletes a prefix. Each store ages its copies by
its own uptime, so a later broadcast can expire first.

**Fix.** The URL carries a 16-bit digest of each of the newest 512 gaps before the anchor. An edge omits everything before a gap that
the pin does not have, since a playlist may lose entries only at its start.

**Cost.** Up to 2 kB of the reloaded URL. The entries before a deleted or lost segment need the original URL.

**After the anchor.** The URL cannot describe entries that are newer than it, so their deletion still renumbered the later ones. The
[checkpoint](bug-late-segment-changes-running-playlist.md) moves the anchor to the last served entry, so the same rule covers them. If that entry is lost, the playlist
restarts at the next segment with the next number. The newest entry is no anchor: it often has one copy when its edge fails, and its loss would remove all earlier entries.

**Tests.** `HlsPlaylistTest.PinnedEntriesOutlastDeletion*` and `LossOfTheNewestSegmentsReusesNoSequenceNumber`.

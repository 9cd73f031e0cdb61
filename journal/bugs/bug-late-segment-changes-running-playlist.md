# A late segment changed a running playlist

Known from development, and shown by independent testing of client histories.

**Symptom.** An edge was cut off, its publisher moved on, and the edge returned with its last segments. A pinned playlist
gained entries in its middle, which renumbered and moved the later ones.

**Cause.** Each reload was planned from the whole listing, and nothing recorded which segments the earlier responses had lacked.

**Fix.** A pinned playlist keeps its gaps. The newest 16 at the time of the redirect are in its URL (`gaps`), so every edge knows them.
The original URL lists everything.

**Cost.** A player that is behind such a gap no longer gets the late segment, unless it opens the original URL again.

**Later gaps.** At first each edge remembered the gaps that it had served after the redirect, so a playlist still changed at another or a restarted edge. No stateless edge
can keep such a gap: if a cut hid one segment from the first edge only, the second gets the same URL and listing as without the cut.

The edges now share a checkpoint for each pin (`PlaylistStateStore`). An edge proposes its successor to the first reachable member of the cell, which accepts one for each version, copies the result to a
quorum, and only then serves it. Ballots were rejected, because all edges that share a pin would compete at each new segment. An edge whose proposal loses lists again, since its listing may be
older than the winner's. A cut-off edge does not advance, or it would serve the segments that the other side skips.

It costs two round trips to the cell and a second planning pass for a reload with new entries, the request `MergePlaylistState`, and the metadata keys `storage/1/member_playlist/` and
`storage/1/edge_playlist/`, written when a playlist gains a gap and at every 16th version after that. Older members refuse the request; if all do, each edge has only its own checkpoint.

Independent testing of the checkpoints found three errors. Cutting the listing at the newest entry's first segment removed the source of a track that started later in that entry, so entries are now cut after planning.
A checkpoint from the disk whose anchor had expired was taken for the last served entry, and renumbered the playlist; it is now rewritten periodically, and a restored one that precedes every segment causes a new redirect.
Removed entries returned with their store, and now count as a gap.

**Still open.** An edge without a quorum cannot learn what another edge has served (`KnownIssueEdgeWithoutQuorumContinuesPlaylistOfAnotherEdge`). It could only refuse, which would end
replay after the loss of a cell. The target duration can rise, and an entry whose filler came from a deleted segment gets another source
(`KnownIssuePinnedEntriesOutlastTheSourceOfTheirFiller`): its former URL names that segment, so keeping the URL would make the entry unplayable.

Removing such entries together with their source was tried. It passes that test, but after a mute of 10 min, the deletion of two segments left 2 of 301 playable entries, so a viewer would skip the
whole mute. Where the track has not resumed, no entry could stay. Only the URL's query changes, which hls.js ignores when it compares reloads.

A fixed target duration has to cover an entry of 120 s, since later keyframe intervals are unknown. That was tried through a proxy: after a pause of the
publisher of 2.5 s, ffmpeg did not reload the playlist for 60 s, instead of 2.3 s.

**Tests.** `HlsPlaylistTest.PinnedEntriesOutlastLateSegments`, `PlaylistStateStoreTest`, `tests/e2e/test_pinned_playlist.py`.

# An edge's cached checkpoint renumbers a playlist

**Found by** independent testing of the fixes to listings and playlists.

**Symptom.** A player leaves an edge, retention deletes that edge's anchor, the cell restarts, and the player returns. Under the same pin, the media sequence falls from 128 to 27.

**Cause.** A regression of [the fix for a lost store](bug-lost-store-renumbers-playlist.md), which trusted every checkpoint in memory.
The restarted members had lost the later checkpoints, and accepted a successor of the stale one.

**Fix.** If a listing lacks the anchor, the edge revalidates its checkpoint at the cell. One that the cell does not confirm counts as restored, so the URL redirects to a new pin.

**Cost.** One more round trip to the cell and one more listing for such a request.

**Open.** One of five runs with two regions was still renumbered, while the stores were starting. The cause of that run is unconfirmed. One remaining path is that a
restored checkpoint is trusted if any listed segment precedes its anchor: `HlsPlaylistTest.KnownIssueStaleCheckpointNumbersNoEntryIfAnOlderSegmentSurvives`.

**Test.** `PlaylistStateStoreTest.RevalidationMarksStateThatTheCellHasLost`.

# The loss of a cell reopened a playlist that ended at a relay of 0.3.0

**Found by** independent testing of the fix that keeps a broadcast running during a long partition.

**Symptom.** The home region failed 3 s after the broadcast's end, and the playlist still lacked `EXT-X-ENDLIST` 130 s later.

**Cause.** 0.3.0 does not tell the stores of the end, so they took the broadcast for interrupted.

**Fix.** A chunk says whether its sender reports the end. If not, the store asks the cell for the running session once per second between segments.
Ignoring such broadcasts would have ended their playlists in every long partition.
The first version took the silence of a 0.2.0 cell about sessions for an end, which independent testing found; its answers, which lack marks, are now ignored
(`CellOfTheOldestReleaseDeniesNoBroadcast`). Such a cell's loss within 12 s of an end therefore still reopens the playlist.

**Cost.** During an upgrade, one small request per second, member and stream. A cell that fails within about 1 s of the end still keeps the playlist
open, like one that fails with the report of a newer ingest node in flight: the store has then seen only a running broadcast.

**Tests.** In `InterruptedBroadcastTest`: `ReopensNoBroadcastThatHasEndedAtOlderIngestNode`, `KeepsBroadcastOfOlderIngestNodeRunning`.

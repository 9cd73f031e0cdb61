# A recording that no reader decides

[Committed positions](committed-positions.md) made every playlist append-only, but they also became the recording's order, and the first listing after a timeout committed them.
One uplink outage of 16 s with one viewer left the indexes `7 14 8 9 10 11 15 12` for good, a download with 410, and a running broadcast marked as finished. Without the viewer, all was right.

No waiting time solves that: a native publisher can resume, and an edge can return with its spool, at any time. So two things that were one are now separate.

| | Order | Who needs it |
| --- | --- | --- |
| The recording | Its entries by id | Downloads, finished playlists, the admin API, events |
| The positions | As they were committed | Only playlists that are already open |

## How a new running playlist gets the right order

| Option | Verdict |
| --- | --- |
| Sort only finished playlists | A name that is reused would show its misordered broadcasts whenever another one runs. |
| Commit a sorted order in place of the old one | Open playlists would change. Keeping both needs a new field, which members of 0.4.0 drop, and a commit, which a full disk or one of two sites cannot make. |
| Carry the difference of the numbers and times in the URL | It is not constant while the trim point is inside the sorted range. |
| **The URL states how many positions are sorted** | **Chosen.** It needs no commit and no migration, and the old URLs are the case 0. |

Playlists with different counts number their entries differently, and a trim must keep each numbering. The trim cursor therefore has one state for each range of counts that the trimmed late
entries distinguish. The further states follow the bytes that 0.4.0 reads. With only the old state, everybody who watches a continuous stream 72 h after an outage would get a jump; with only the
sorted one, those who have watched since before it. There are at most 8, and a playlist whose state is dropped gets 410.

## Who ends a broadcast

The registrars say whether it runs, and a listing only reports that, so `is_finished` and the original URL follow a resumption. The end of an open playlist cannot be taken back, so it needs a seal.

| Option for an open playlist | Verdict |
| --- | --- |
| End it at the first listing after the registrars' 10 s, as before | One poll of a backend ends it for every viewer, and gaps get positions just before their uploads. |
| End it then, and continue it at a resumption | Removing `EXT-X-ENDLIST` breaks RFC 8216, and the players that saw it have left. |
| Never end a resumable broadcast | ffmpeg would reload for ever after a phone has died. |
| **End it at the monitor's seal, with `recording.completed`** | **Chosen.** No reader is involved, and an outage of up to 40 s leaves no trace. A crashed publisher's playlist ends 32 s later than before. |

A resumption after that seal reopens the order with one late entry, at which the ended playlists stay ended. A playlist that is opened between the resumption and that entry states its position in the URL.
It ends before that entry only if [the order has the seal of that resumption](bugs/bug-ended-playlist-continues.md). The monitor's seal states the last id, so that it does not also close the resumed broadcast; the first version lacked that.

A seal with an end time is the ingest node's, and final. Those that listings of 0.4.0 have committed have none, so they need no migration.

## What remains

A segment that arrives late while a broadcast runs gets its position when that broadcast ends, since open playlists would otherwise jump back in the middle of live video. Until then it is in downloads and in
finished playlists, but not in a running one.

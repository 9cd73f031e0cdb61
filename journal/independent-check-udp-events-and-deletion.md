# Independent check of UDP clients, HLS, events, deletion and the upgrade

This check, which is independent of the product's development, ran release builds from `ba134c76` on, as real processes on four cores of a busy 32-core machine, with up to two runs at once.
The [audit](../docs/testing/audit.md) gained WHIP, WHEP, the library on encrypted UDP, an HLS player that reloads at another edge each time, given fault lists and upgrades.
Unless a row says otherwise, six relays form five sites with link proxies, and three or four streams run for 100 to 240 s. In runs beside compilers the clients lagged for up to a third of the time, which weakens their time bounds.

## Runs

| Build | Seed | Workload and faults | Result |
| --- | --- | --- | --- |
| `ba134c76` | 8101 | UDP clients, random faults | Held: 99.96% on time with a healthy path, longest stall 0.58 s |
| | 8102 | Each registrar paused for 6 to 17 s, with a takeover at each pause | Held, but for one known keyframe wait of 2.01 s |
| | 8103 | Upgrade from 0.3.1, node by node | Held. 250 late SRT frames, all ingested by 0.3.1 |
| | 8104 | UDP clients; a node killed beside a link with 20% loss, nine times | No violation; the longest stall of these double faults was 1.7 s |
| | | A still scene jumps to 4 Mbit/s; FLV, RTMP and UDP viewers at 100 ms, without loss and with 1% | No late or missing frame |
| `10e7b88e`, `4f67e484` | 8105, 8122 | Most disks full, then a lost disk and a dead site; later all disks full | All 296 and 307 confirmed segments replayed. No takeover succeeds while the registrars' disks have no free byte, as documented. |
| `1da8bdc2` | 8107 | Two sites, random faults | Order, durability and append-only playlists held. The time bounds do not apply without another path or registrar. |
| | 8108 | UDP clients, upgrade | **Finding 2** |
| | 8110, 8111 | Upgrade and rollback; the same and a second upgrade | Every confirmed segment replayed at the end. While both releases ran and a node restarted, 4 playlists got 503, and **one listing omitted a segment** (finding 3). |
| `5ee551c1` | 8112, 8113 | Stops, bans and revocations; UDP clients with a takeover at each fault | Held: 444 stop notices, 257 reconnects within 0.99 s |
| `2b79a6af` | 8114 | Three sites of eight nodes, random faults, no proxies | Held, but for one known keyframe wait |
| | 8115 | The same, upgraded in random order | **Finding 1** |
| `c9e278bd`, `4f67e484` | 8116 to 8118 | Random faults, moderation and deletions; a webhook receiver that is down for 25 s twice, and fails 10% of its other requests | Each polled event also came by webhook, in order and signed. **Finding 4** |
| `4f67e484` | 8119 | UDP clients, one stream of 2.5 Mbit/s | Held: 99.8% on time, longest stall 0.84 s |
| | 8120, 8121 | UDP clients beside 900 and 1,400 swiping phones at one edge, whose core was 70% and 94% busy; the other sites fail in turn | Held. At 94%, 99.97% of the phones' frames were on time, and 1,334 of them were served. |
| | 8123 | A bit flipped, a file truncated or deleted in a catalog's log, tables or manifest, six times | Held; no crash |
| | | The still scene behind `4g` at 100 ms, and `weak-4g` | No late frame. Behind `weak-4g`, RTMP and FLV viewers got no video for 4 and 7 s; UDP lost none. |
| `0188384a` | 8115 | As finding 1 | No omitted segment |
| `e2bef834`, the final code | 8124 | A takeover at each random fault | Held: 99.99% on time, 401 reconnects within 0.70 s, longest stall 0.33 s |
| | 8125 | Moderation, deletions and webhooks | Held |
| | 8126 | UDP clients, random faults | Held: 99.99% on time, longest stall 0.45 s with one failure and 5.4 s with several |
| | 8127 | Beside 1,400 phones, with the edge's core 92% busy | Held: 99.95% on time, longest stall 0.58 s; 1,389 phones served, with 99.998% of their frames on time |

A script used the recordings API from its documentation alone, and searched every disk for the clips' bytes. Lists, clips, downloads and 21 invalid or extreme requests and claims gave the documented answers.
A deleted broadcast, running or not, and one with `record: false` were on no disk, also during a lapse of the leases, after a crash, and after a failover with an expired token, on `4f67e484` and on the final code. `record_regions` held through the loss of a holder.

Not checked: browsers, WebRTC's audio, power loss, separate machines, and topology changes under the audit.

## Findings

1. **With sites of eight nodes, edges of 0.3.1 listed acknowledged recordings as empty**, with status 200. The spread shard had upgraded members and acknowledged, while the cell's old index kept its quorum without those segments.
   A directed run showed it for 6 of 6 streams. Fixed by `88099f03`: the acknowledgement waits for a majority of the cell.
2. **A playlist URL from an edge of 0.3.1 gets other entries at an upgraded edge**, if the recording is finished: the 100 ms between two broadcasts move from one entry to the next. Before `8414a838` both releases agreed. No frame is lost. Open.
3. One listing during a rollback omitted a segment that had been acknowledged 6.5 s earlier, 2.2 s after a node was killed. The record does not name the edge, so it may be the behavior of 0.3.1. Not traced, and not seen again.
4. When a publisher's site could no longer send, its edge told it to move only after 0.6 s in 6 of 13 cases, and viewers stalled for up to 1.26 s. The clients lagged in those runs. On `4f67e484`, with little lag, all 17 notices
   came within 0.43 s and the longest stall was 0.73 s. We do not know whether the load or a change of the failure detection made the difference.

The check's own errors: a final playlist that was read through a redirect lacks the late parts, as documented; and `recording.completed` is repeated with a new id and count after a resumption.

## Earlier reproductions

Of the 43 storage and operations scripts, 35 held on `1da8bdc2`, with one core each. 32 of those ran again on `0188384a`, and held.

| Others | Cause |
| --- | --- |
| Three of operations | They use what is gone or refused now: a file of site ids, a relay of 0.2.0 beside this release, and removing both holders of a segment at once. |
| Removing a token key; 150 long playlists | Known issues |
| A failed disk, and then a dead site | Two of the shard's three members are gone, so replay needs the partial option. |
| A segment with empty frames | It is never acknowledged; the script's expectation was already known to be wrong. |
| 700,000 segments in one stream | The upload exceeded the time limit. With four cores the playlist was served, and the limit ended the run before the replay. |

## Changed fault tests, from `6a08d3fb`

| Test | Change | As strict? |
| --- | --- | --- |
| `ReferenceFrameCacheTest` | Replaces `ReferenceFrameRepairTest` | Yes. Each loss, older session and skipped number has its case, and a random test is new. The limits of lifetime and session count went with their mechanisms. |
| `check_decode_only.py` | An unknown gap before a viewer's first position counts as a report | Slightly weaker, as the protocol allows; only for that session and for earlier frames |
| `FastStartTest`, `ReferenceFrameFetchTest` | A moved helper, new cases | Yes |
| Seed 6 of the topology campaign, the overtaken stop notice, `parity_sustains_congestion`, the damaged journal | Expected failures at first | Assertions again |
| `LostDiskDuringReplacementTest` | The old case now stops the replaced member; a running one keeps the ticket | Yes |
| The lease invariant of `SessionCluster` | Exempts attempts that their own client has closed | Yes for every other claim; the audit sends such claims too |
| `SealTest`, `HlsPlaylistTest`, `test_orientation.py` | Expected failures became assertions; the remaining one has no upgraded member | Stricter |
| `OneOfTwoSitesThatMissesItsReplacement...` | The site first gets the announcement, and must then refuse | Yes for an unforced change. The old trigger is now `--force`, which has a proof and no test of its wrong answer. |
| `TracksMeetAtOneTimeBetweenSessions`, the hls.js duration, `HlsListingTest` | A browser's playlist, or 100 ms more | The same tolerances; the first now covers only browsers, and a new test covers both spacings |
| `JournalDirectoryTest`, the audit's deleted generations | A hole is a reported loss; durability exempts what a deletion request covers | Yes |
| `SlowNodeTest`, `StandbyTest` | An earlier move, a subscription in place of a preparation | Yes: the same upper bounds |
| `RetentionTest`, `RegionLimitTest`, `test_dead_ingest.py`, `StorageCluster::sent_bytes` | Follow changed behavior | Yes |
| The testbed's checker | Accepts decode-only video after presented audio | Yes: the protocol allows it, and both other verdicts have tests |
| The testbed's second verdict | Also exempts clients whose machine lost time to steal, or whose load thread waited for a core | **Weaker**; the first verdict is unchanged |

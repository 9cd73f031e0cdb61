# Independent check of release 0.4.0

This check, which is independent of the product's development, recorded what clients sent and received while real relays failed, and checked the record against the five promises and
[the guarantees](../docs/guarantees.md). [The audit](../docs/testing/audit.md) gained what the earlier checks lacked: Chromium as a viewer, an operator who keeps changing the topology, a secret rotation and rollbacks.
Its page has the results of the final code. This entry has the earlier runs, from `40033c75` on, with up to four at once on eight cores of a busy 32-core machine.

## Runs

Six relays form five sites with link proxies, and carry three to six streams for 2 to 7 minutes. Runs with topology changes have three more relays.
A *storm* is a fault list with kills of all nodes, crash loops, several faults at once, and a stale or lost disk about every 80 s.

| Subject | Seeds | Result |
| --- | --- | --- |
| Browsers, with random faults | 9001, 9030, 9040; 9022 and 9032 with a takeover at each fault | Held, but for one known wait for a keyframe (2.05 s) |
| Topology changes, with random faults | 9002, 9005, 9010, 9017; 9020 in a storm | **Findings 1 and 2**; the others held |
| The same with stops, bans, revocations and deletions; a spare site of eight nodes, which spreads the catalog | 9004, 9008 | Finding 2; no deleted segment returned |
| Secret rotation, with a fault at or after each restart | 9003, 9011 | **Finding 3**; one known wait for a keyframe (2.03 s) |
| Storms | 9007; 9021 with deletions | No wrong answer or loss. One stream was 98.9% on time: see the wrong guesses. |
| Storms on a build with log files of 100 kB and an index for every three | 9050; 9051 with deletions | **Finding 6**, which does not depend on that build |
| Upgrade from 0.3.1 under random faults; upgrade, rollback and upgrade | 9006, 9012 | No segment lost or omitted. While both releases ran: late SRT frames at edges of 0.3.1, no events, playlists that differed by 100 ms, and one 503. |
| Upgrades with a takeover at each restart | 9301 to 9305, eight runs | **Finding 7**. One playlist lost an entry at an edge of 0.3.1, and one request got 503. |
| Each registrar paused for 6 to 17 s during takeovers; kills beside links with 20% loss | 9015 | **Finding 4** |
| All stores full for 55 s, while one site and then a second one fail | 9016 | Held |
| Beside 1,300, 2,500 and 3,200 swiping phones at one edge, whose core was 47%, 79% and 95% busy | 9013, 9014, 9033 | **Finding 5**. 1,300, 2,355 and 2,843 phones were served, with every frame on time. |
| `CatalogProtocolTest`; `zephyr simulate` with topology changes | 10,020; 305 | **Finding 8**; the others passed |
| Reproductions of earlier storage and operations bugs | 43 scripts | 38 hold. One shows the known issue of a removed token key. Four need what is gone or refused now, or have a wrong expectation. |

Not checked: separate machines, power loss, a slow last mile, Firefox, the browser's decoder and display, and WebRTC's audio. The still scene that jumps to 4 Mbit/s was not repeated, because the kernel had no queueing discipline for it.

## Findings

| | What happened | State |
| --- | --- | --- |
| 1 | A playlist request that ran while a cell changed members got 503, also with no node down: 12 of 522 requests. | Fixed by `604fd131`: 0 of 1,256 |
| 2 | After a name had moved to an added region, a later broadcast's start preceded the earlier one's end. It was a known issue without a test. | Fixed by `b38ae13d` |
| 3 | A broadcast that started during the second round of a rotation lost its ticket in the third. The guide named only earlier ones. | The guide is corrected |
| 4 | A browser that started while its first edge hung waited 3.03 s, although it knew two healthy ones. | Fixed by `52bd9072` |
| 5 | With one site down, a playlist request got 503 because its positions could not be committed: 3 of 1,114 requests. | Fixed by `cc9d4696`: 0 of 2,338 |
| 6 | A partition cut an RTMP segment between two keyframes, and the rest became a late part. HLS showed a frozen keyframe in place of 1.44 s of confirmed video, and no gap. | Fixed by `280eb5f4`. Three directed runs had one such part, with all its frames. |
| 7 | Just after the last member of a cell was upgraded, a reader got a broadcast's start before the events of the previous one: in 1 of 3 upgrade runs. | Directed runs showed it in 2 of 3. Fixed by `d076ca00`: 0 of 5 |
| 8 | In the simulator, a dead registrar was replaced by a node with a full disk, and another member lost its disk. The cell declared a lost quorum, and a running broadcast had to start anew. | **Open**: `zephyr simulate --topology-changes --seed 920005` |
| 9 | In the final runs, a request to lift a ban waited at a cut-off node. The backend gave up after 1.5 s, repeated it elsewhere, and later banned again. The partition ended, and the first request lifted the new ban 0.4 s after its reply. | **Open**; see `KnownIssueUnansweredLiftingKeepsALaterBan`. The request should name the generation of the ban that it lifts. |

The random runs showed 1 and 5 only once or twice each. Twelve threads that requested playlists at random edges then reproduced each in 75 s.

## Wrong guesses

- Version 1 seemed to have two contents. Each founder takes the backbone addresses from its own file, and the audit's files name different proxies.
- A revoked viewer seemed to be served for 2.4 s. The revocation had been confirmed inside a partition, with the other sites as `pending_sites`. The checker now reads that field.
- A stream stopped for 8.8 s, of which the last 2 s counted as a single failure. A registrar had restarted while another was cut off, and cannot vote until that one returns; the checker forgets a restart after 5 s.
- After the fix of finding 6, HLS seemed to repeat frames. They are the late part's references, which the checker now allows at its start only. The segment that has them was itself late, and followed three later ones, as documented.
- Those directed runs cut two sites off under the name of a single fault, so their time bounds and 503s mean nothing.
- A whole group of end-to-end tests failed because the check's copy of the build lacked the testbed's executable.

## Changed tests and checkers, from `baa362be`

| Change | As strict? |
| --- | --- |
| `is_recording_deleted` | Yes: a confirmed segment outside a deletion still fails `lost_segment`. It had no test and accepted any last listing; it now needs the final one, and has five cases. |
| The audit's deletions | **No**: a segment that was deleted at any time was exempt for the whole run, which left 2 of 54 checked. It is now checked until the request. HLS is checked for deleted frames too. |
| The catalog fuzzer | **No**: pages of 2 entries became pages of 48 kB, which no input fills. It now reads a page at each entry. It also failed falsely for the lowest ages, in 3 of 30,000 generated inputs. |
| The spool fuzzer, `rtp_media_test` | Yes; both only gained properties |
| The suppression of `rocksdb::MemTable::Add` | Yes, by reading: it hides only races with that frame, and one on the write batch also has others |
| `check_timing`: WHEP and `zephyr watch` | Yes. Their on-time ratio is counted and not judged, as before. Browsers are judged. |
| The decode-only rule's unknown gap | Slightly weaker, as the protocol allows; its four cases can fail |
| The soak's clients; its descriptors without the catalog's table files | Yes: a move; `max_open_files` bounds those files |
| The testbed's polling, parser, default of phones and parts of the link cost | Yes: no verdict changes. Above 5,000 clients the default is still shared TCP, which the summary shows. |
| The testbed's second verdict | **Weaker**, and left so: relays on the same machine can cause the load thread's wait that excuses a stall. The first verdict is unchanged. |
| The testbed's decoder model, for catch-ups | Yes. A frame that the library wrongly marked as undecodable still counted as decodable, which `aab3cfb4` fixed. |
| `FastStartTest`, `StoreRemovalTest`, `CatalogResizeTest`, `PartialFailureTest`, `InlineControllerTest` | Yes: they follow a changed mechanism, with exact expectations and the same faults |

The proofs in [events.md](events.md) and [playlist-from-catalog.md](playlist-from-catalog.md) hold: in each, the two executions send the same messages.

# Independent check of the catalog, the spool and the shared configuration

This check, which is independent of the code's development, listed its promises, recorded what clients sent and received while real relays
failed, and compared the two. The relays shared four cores of a busy machine, so the load was light (8 streams with
minimal segments at five times real time) and only the two scenario runs judge time bounds.

## Promises

| Promise | Source | Checked by | Result |
| --- | --- | --- | --- |
| Frames arrive in order, once, and never from an older session | Brief | Audit, takeovers, scenarios | Held |
| Late frames become gaps, and 99% are on time | Brief | Audit, scenarios | Held |
| One publisher at a time, with rising epochs; viewers follow within 2 s | Brief, `sessions.md` | All | **Finding 5** |
| No stall over 1 s at one failure | Brief | Audit, scenarios | Held, but for one known wait for a keyframe (1.46 s) |
| An acknowledged segment is in two regions, and replays unchanged with one site down | Brief | Recording runs | **Findings 1 and 9** |
| A listing is complete, or fails; known loss shows in the playlist and the exit code | `catalog.md` | Recording runs, directed cases | **Findings 2, 6, 7 and 8** |
| Playlists only append, are equal at every edge, and end only at a seal | `hls.md` | Recording runs | **Findings 3 and 4** |
| Nothing is deleted early, and nothing deleted returns | `storage.md` | Recording runs with 20 s of retention, or a size limit on two of four nodes | Held |
| Received media is replayed or recovered; nothing sent after a takeover is replayed | `spool.md` | Takeovers | Held |
| Data of f418d12 opens whole, and a cluster upgrades node by node | `catalog.md` | Upgrades | Held, but for finding 4 |
| Sites, regions and cells change while streams run | `topology-changes.md` | Recording runs, directed cases | **Findings 1, 5, 8 and 9** |

Not checked: WebRTC, the browser, proxies, colliding names, secret rotation, drains, `zephyr recover`, deletion on
request, data of 0.2.0 and 0.3.0, power loss (the disks were tmpfs), and every figure of scale.

## Runs

The drivers were throwaway scripts on `tests/known_issues/storage/storage_harness.py`'s client. The builds range from
`4da7fc51` to `bae65dea`.

| Kind | Faults | Amount | Result |
| --- | --- | --- | --- |
| Recording: native publishers resume at random edges; readers list, fetch and reload playlists at random nodes; a last replay has one site down | Kills, pauses and cuts of 1 to 17 s; empty, stale and full disks; a kill beside 25% loss or with all disks full; two sites or all; upgrades; topology changes | 21 runs on 2 to 6 sites. The first 20: 41,489 acknowledgements, 49,608 listings, 86,392 fetches, 136,509 playlists | No acknowledged segment was lost or changed. Two listings omitted some (finding 8). |
| Takeovers over RTMP while the old publisher keeps sending | Pauses and cuts of 2 to 17 s, stops and kills during a cut, full disks, upgrades | 7 runs, 620 sessions | No violation. The last 3 s before a kill, and 0.4 s before a takeover, were excused. |
| Upgrade of stored data | Full disks, an absent site, a backup of the old format, a rollback halfway | 6 runs | No omission; finding 7 |
| `python3 -m audit local`, with link proxies | Seed 41 for 300 s; seed 42 for 200 s, `--directed` | 896 replayed segments | That wait for a keyframe. The clients lagged by up to 9 s. |
| `zephyr run`, 8 sites, 10 streams, 60 viewers, on `207648d0` | Nodes and sites killed beside three links with 4.5% loss | 70 s, once | Every promise held; longest stall 350 ms |
| The same | Registrars paused for 6, 11 and 17 s, with takeovers at both ends of each pause | 70 s, once | Every promise held; slowest reconnect 652 ms |
| Reproductions of earlier storage and operations bugs | | 17 of 43 scripts, on `4d8d2023` | All hold |

## Findings

| | What happened | State |
| --- | --- | --- |
| 1 | One `topology apply` removed a site from each region and reported completion. 4 of 12 acknowledged recordings then had no copy, and the status counted no loss. | Refused since `5d8867e5` |
| 2 | A broadcast with segments 0, 1, 3 and 4 replayed with exit code 0 and no gap. | Fixed |
| 3 | Segments refused by full disks stayed gaps after their publisher had uploaded them again, and were listed after the end. | Fixed |
| 4 | A publisher that resumed at the last f418d12 node hid the stream's later broadcasts: 404, and a playlist fell from 120 entries to 93. | Fixed by `b3495b13`. The same random upgrade then had no violation in its mixed phase. |
| 5 | A founder with an empty disk founded the deployment again from its unedited file, without any partition, and accepted a second publisher with generation 1. | Fixed if it reaches a peer, or its file has two sites. **Open** otherwise, and for a backup: `empty_disk_founds_deployment_again`. |
| 6 | With full stores and room in the spool, a finished broadcast replayed as 40 of 160 frames with exit code 0. | Fixed |
| 7 | With no free byte on a shard, the admin API answered 503 for intact recordings. | Changed by `185993cb`; not run again |
| 8 | One member of a shard of two missed its replacement, as a removed node does, and listed 3 of 6 acknowledged segments with status 200. | Fixed by `796284c3` |
| 9 | Segments recorded with one region kept one copy after a removed region was added again. | Fixed by `796284c3` |

"Fixed" means that a directed case showed the bug before the change and not after it; for finding 3, that the random run did.
The random runs found 3, 4, 8 and 9. The others came from reading the documents and the code for what they leave out.

With two sites, a playlist can be shorter at one edge than at the other during a partition, or answer 404 for a broadcast that has no
acknowledged segment. `catalog.md` states that playlists can change there.

## Wrong guesses

- The first check flagged every `EXT-X-GAP`, although a publisher that gives up while all disks are full does lose segments. It now flags only acknowledged ones.
- A store seemed never to become writable again. Its test disk of 64 MiB was smaller than the margin that the store requires for that.
- Generations fell after a sole registrar was restored while its only witness was down, and playlists shrank after the only running site of two was erased.
  Both are two failures, beyond the stated limits.
- Growing two sites to four while one is cut off was expected to repeat finding 8. The new shard acknowledges nothing meanwhile, so no answer is wrong.

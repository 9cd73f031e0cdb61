# Two copies and an extent index

## Problem

An acknowledged segment must be in two regions and be found after any one site fails. At the design
point that is 125,000 segments a second, 31,000 for each cell, and stores may return empty or stale.

## Options

These were compared by arithmetic; only the chosen ones were built.

| Question | Option | Cost |
| --- | --- | --- |
| What is indexed | Each segment | 31,000 quorum writes a second per cell, more than twice its measured claim rate, and a round trip in every acknowledgement |
| | Nothing; place by hash | Placement changes with liveness, so replay must ask every store |
| | **An extent of 128 segments** | 250 writes a second; only an extent's first segment waits for it |
| Index semantics | Consensus on the exact holders | Leader, log and truncation on takeover |
| | **A grow-only set of possible holders** | Merges by union. Replay tries each holder, and one "not found" proves nothing |
| Redundancy | Erasure coding | Needs three or more regions, and every replay crosses continents |
| | **Two whole copies, the first on the ingest node** | One link crossing per segment |
| Who repairs | The store that lost its disk | It does not know what it had |
| | **Every holder, for its own segments** | An empty store is refilled as soon as its new boot id is seen |

The two copies and the registration run in parallel, so an acknowledgement takes one transfer, one
sync and the way back: p99 is about 0.4 s on `steady` and `site-loss`, against a target of 1 s.

A native client chooses segment boundaries and the encoding is canonical, so a backfill has exactly
the bytes that the old edge built from live frames. Equal bytes under one id are acknowledged again,
different ones are refused, and a takeover never has to truncate.

## Bugs found on the way

- A store could be wiped after it had synced its copy, while the segment still waited for the other
  copy. The acknowledgement then stood for one copy. A copy now counts only while its store keeps its
  boot id.
- A paused holder missed the report of a corrupt copy; see [fault-campaign.md](fault-campaign.md).

## Known limit

A store cannot know that its disk is stale. If the other holder is down before it has refilled that
store, a listing succeeds without the affected segments. That takes two faults, and the segments
reappear with the holder. Refusing to list whenever one holder is down and the other has rebooted
would be exact, but would turn a restart plus one dead site into no replay at all.

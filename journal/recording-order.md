# The order in which a full store deletes recordings

## Problem

With `retention_bytes`, one node that returned from an outage or a backup made full stores delete newer acknowledged recordings, even their last
copies: 13 of 20 on real processes at first, and 3 of 20 after two rounds of patches ([the earlier attempts](bugs/bug-stale-holder-evicts-newer-recordings.md)).
A store ordered its extents by uptime. Uptime stands still in a backup and during an outage, so old recordings looked recent, and repair
spread those ages. The patches let peers remember what they had evicted and correct the sender. That fails whenever no reachable peer remembers.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
| --- | --- |
| Trim points alone | They stop deleted media from returning, but a segment that was never committed has no trim point and still looks recent. That is `EvictsNoNewerRecordingForAnUnreplicatedSegment`. |
| The catalog's ages alone | They are lower bounds too. They are too low for a segment that repair commits late, and for all streams of a region whose members were down. |
| The ingest node's wall clock in each record | One node with a clock in the past makes its new recordings the first to be deleted, everywhere. |
| A cluster-wide logical clock, merged by maximum | A node that records alone and then joins a cluster with a higher clock ages its recordings by the difference. |
| A wall clock that never falls | One step forward stays for ever, and that node's recordings outlive all others. |
| **A monotonic clock per store, to which the wall clock adds only the downtime; ages on the wire** | Chosen. |

Skew between nodes does not matter, because no absolute time leaves a node. A step while the node runs is absorbed by the next checkpoint. A step during
downtime shifts all of one store's earlier recordings alike, so their order stays. It could still misplace them against other stores' recordings, so each
verification limits the estimate: not below the catalog's age, and otherwise not above another holder's estimate.

Expiry by age still uses only monotonic time. An estimate that is too high changes which recording a full store gives up; an age that is too high would delete from an empty one.

## Result

This change alone, before any trim point, turned the three expected failures of `StaleHolderTest` into passes: 6 of 6 recordings in two regions each.
It removed the eviction horizon, the eviction records and the age correction. The horizon had a second fault: a store went on refusing an age after it had room again.
A store now accepts a copy if it fits in place of older extents, which needs no state.

The cost is 8 bytes of a record header's padding, and one metadata commit per minute.

## Records of earlier releases

They have only an uptime. At first I derived their time from the reconciled one, which is limited to the last checkpoint. The upgrade test on real relays
then deleted the newer of two recordings: both were from the last minute before the stop, so they had the same age. The order now uses the stored uptime. Between stores it remains exact to 60 s only.

## Wrong guess

I meant to delete the stores' uptime, since the catalog has ages. It is still needed: the catalog takes its ages from the stores at an upgrade, after the loss of its members' disks, and for late commits.

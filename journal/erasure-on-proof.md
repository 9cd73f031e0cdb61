# Erasing only on proof, and one rule for damage

Independent testing of release 0.4.0 lost acknowledged recordings to retention, kept deleted ones, and stopped relays with one bad sector. [bugs/](bugs) has each case.

## Whose policy applies

An absent holder's policy was dropped once two others were reachable. The catalog's holders only grow, so those two need not have had the bytes.

| Option | Verdict |
| --- | --- |
| Drop it once two stores confirm their copies | Not built. An archive that is down for a minute would be replaced by stores with a short retention, and erase everything on its return. |
| **It applies until the node leaves the topology** | Chosen. With equal policies nothing changes, and the decision depends on no timer. |

## When a full store may delete

| Option | Verdict |
| --- | --- |
| After any failed move | The old rule, which also skipped the move if both holders were full. A restart of the only store with room deleted recordings. |
| Never while a holder is absent, refusing writes instead | Built, and failed three `StaleHolderTest`s: with equal limits and one site down, acknowledgements stopped. |
| Not while a store without a limit could ever take the copy | Built. One dead or full node [stopped all acknowledgements](bugs/bug-unavailable-store-stopped-size-retention.md). |
| **Not while a store without a limit could take the copy. For an absent holder, or such a store that is down or full, wait 30 s above the limit, and keep accepting writes.** | Chosen. Only stated policies count: a node that has never answered must not stop all size retention. |

The other options for a second copy that no store has room for are to exceed `retention_bytes` without a bound, or to delete newer recordings. Both are worse. [Another site of its own region](bugs/bug-refused-segment-kept-one-copy.md) takes it if one has no limit; otherwise that case stays open.

## What a deletion covers

The catalog and the nodes that answer cannot know of a broadcast whose only edge is down. The registrars do, so their last generation is both the lower and the upper bound of "every broadcast so far".
It is not always the highest: they forget names, and those of 0.4.0 state none. If the catalog or a node has a higher one, the request reads the registrars again. An unchanged answer proves that no broadcast has started meanwhile. If only registrars of 0.4.0 answered the first read, the second is [as of the request's arrival](bugs/bug-deletion-failed-during-the-upgrade.md).

Committing the broadcast at its acceptance was not enough, since that write can fail. It does carry the start time and the region limit. Fencing every resumed session to learn that limit failed `StoresSegmentsThatEndTogether`, whose 38 fences
preempted each other; a session that chooses its own boundaries now only reads.

Damaged bytes that belong to no record may be any stream's. Erasing them at every deletion [destroyed other streams' media](bugs/bug-deletion-ignored-the-owner-of-damaged-bytes.md), so the summary now tells their owner. The node stays pending for bytes without one, except zeros. A comparison of the file's time with the broadcast's start was not built, since it would trust two wall clocks.

## Lost commits of the catalog

| Option | Verdict |
| --- | --- |
| Point-in-time recovery, and RocksDB's sequence number in a second file | Not built. It misses a table that a truncated manifest has lost, because the log still has the last sequence number. |
| A counter with a merge operator | Not built: release 0.4.0 could not open the database after a rollback. |
| **Each commit deletes the key of the previous number and writes its own; a second file has the last number** | Chosen. A lost range leaves a stale key, and a lost tail a low number. |

A child process, as for LMDB, would also contain an abort of RocksDB. It was not built: every transaction would cross a socket, and only the footer of a table lacks a checksum.

## A database of 0.2.0

Its values have no checksum. Rebuilding them from peers would discard them at every node in an upgrade that stops all relays, so damage stays undetected. The [index](bugs/bug-damaged-index-closed-later-broadcasts.md) is checked against the stores.

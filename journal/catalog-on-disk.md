# The catalog on disk

## Problem

A member held its entries in memory, at about 200 bytes each, and refused new ones above 50 million: about 380 streams at 72 h. It read all of them at each start, and pulled all
of them from its peers. The design point has 32 billion entries.

## Options

Only the chosen ones were built; the others were rejected on paper.

| Database | Verdict |
| --- | --- |
| A second LMDB | It has no checksums, so it is safe only after a full verification at each start. |
| SQLite | It survives damage and full disks, but a changed key silently hides a row. |
| LevelDB | Checksums, but no read-only mode, so it cannot open on a full disk. |
| **RocksDB** | **Chosen.** Every block has a checksum, so damage is found when it is read. It costs an 11 MB library and background threads. |

| Catching up | Verdict |
| --- | --- |
| A change log with a cursor for each peer | Cursors age without continuous pulls, and a restored disk or a new shard invalidates them. |
| Stored digests of buckets of streams | Under load nearly every bucket has a running stream, and an added region reassigns names. |
| **A digest for each record and each extent** | **Chosen.** It needs no state about peers. It still costs 8 bytes for each stored record and peer. Ages differ between members, so digests omit them, and equal extents keep their local ages. |

There is no cache of records: a merge loads the extents under its keys, calls `CatalogRecord::merge_record`, and stores them.

## What failed

| Attempt | What showed it | Change |
| --- | --- | --- |
| One thread runs a batch of transactions and then syncs | A test lists while every disk is stalled: reads waited behind the sync. | A second thread commits, and only votes wait for it. |
| `WriteBuffer buffer(parent)` | It called the copy constructor. A test of the full disk failed, and one with a large catalog did not end. | The copy constructor is deleted. |
| Each read of the test cluster takes a 5 ms step | Four tests of the unreachable count read it at once or after 10 ms. | The cluster runs reads in zero time. On a relay the count lags by the scan of the extents' summaries. |
| The count of unreachable segments is read while its scan runs | Review: `topology apply` took that 0 as permission to remove a stopped node. | The member advertises that it is counting, and the change is refused meanwhile. |
| `Env::SetAllowNonOwnerAccess(false)` | RocksDB 7.8 still created readable files. | The directory is private, and its files are restricted after each opening. |

## Figures

These are bounds that `RecordStoreTest` and `CatchUpTest` assert, on synthetic entries in the in-memory database.

| Case | Bound |
| --- | --- |
| Keys and values of a record of 72 h | 24 bytes for each segment |
| Read by one commit to that record, with an order of 3,000 runs | 3,072 bytes |
| Sent for a restart with 100 records of 1,800 segments, none missed | 3,000 bytes |
| The same with a record of 72 h, of which 30 segments were missed | 30,000 bytes |

## Not built

A region still has one shard, so each member takes all of the region's commits. The commit rate, the memory and the start-up time have not been measured. After a restart of a
shard's quorum, and at each start of a lone relay, a member still merges the inventory of every store.

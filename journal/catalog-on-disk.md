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
| After a failed write the database is closed and opened again | On a failed file system the member then lost its cached records, and with a second site down the quorum. A database that was deleted meanwhile would have come back empty without a recovery. | It is reopened only while its `CURRENT` file is readable, and counts as lost if that is missing. |
| `Env::SetAllowNonOwnerAccess(false)` | RocksDB 7.8 still created readable files. | The directory is private, and its files are restricted after each opening. |

## Figures

These are bounds that `RecordStoreTest` and `CatchUpTest` assert, on synthetic entries in the in-memory database.

| Case | Bound |
| --- | --- |
| Keys and values of a record of 72 h | 24 bytes for each segment |
| Read by one commit to that record, with an order of 3,000 runs | 3,072 bytes |
| Sent for a restart with 100 records of 1,800 segments, none missed | 3,000 bytes |
| The same with a record of 72 h, of which 30 segments were missed | 30,000 bytes |

## Commit rate

`catalog_benchmark` offers commits to one member with its real threads and disk, without the network. It ran on two cores of a VM that was fully loaded with compilers.

| Offered per second | Write buffers | Result |
| --- | --- | --- |
| 4,000, on 7.7 million entries | 2 of 16 MiB | All synced; p99 58 ms, 206 µs of CPU time each, 172 MB (one run) |
| The same | 8 of 4 MiB, with a filter | All synced; p99 36, 81 and 96 ms, 228 to 237 µs, 150 MB |
| 16,000, with 32,000 waiting requests allowed | 2 of 16 MiB | 3,900 per second, with a median of 5.8 s: no vote would have counted. |
| 16,000, with 4,096 allowed | 8 of 4 MiB | 9,300 per second, p99 656 ms, on a catalog of a sixth of that size |

The smaller buffers cost a tenth more CPU time. They were chosen because a lightly loaded member filled a buffer of 16 MiB for a quarter of an hour, which `make soak` takes for growth.
That did not settle the soak: in a run of 20 min beside other tests, members still ended at 51 to 60 MiB and a relay without a shard at 45, all rising.

A commit decodes and encodes its whole extent, and makes five reads and four writes; RocksDB has about half of the time. Storing the entries of an open extent one by one would cut both, and is not built.

# Start-up with a million segments, and popular replays

## Start-up

A lone relay with a million segments in 2,860 uncached files took 8.1-8.2 s to become healthy (version 0.2: 6.9-7.3 s). The
profile showed OpenSSL's one-shot HMAC on every summary entry, page faults of one doubling vector, and one file read at a time.
The summary's CRC and salt already cover its entries, so the HMAC went; eight files are scanned at once; and the records are
freed as they are visited. Together: 2.15-2.19 s, which is the registrar's 2 s of silence, and 306 -> 225 MB. The three changes
were not timed apart.

The first guess, that the log made 50,000 segments take 23 s, was wrong: 200,000 single-segment extents start in 2.1 s on a lone relay,
before and after. A cell member also recovers its index from its peers, at one page of 1,024 entries per round trip. It now splits the
range of stream ids, which are hashes, whenever a page has a successor, up to 16 ranges. That needs no new message, so it works
against an older member, and a small index still costs one call. In simulation, 40 pages took at most 10 round trips instead of 40.
Exchanging digests would avoid the transfer altogether, and is what a cell with tens of millions of entries needs; it is not built.

## Towards 32 million segments

A store had about 225 bytes for each segment: a B-tree of whole values, and during the scan a list of all records. `PackedSegments` codes each as its difference from the previous one,
and the scan passes on one file at a time. With 2 million segments in 5,700 files, the peak fell from 456-462 MB to 130-143 MB, of which an empty relay has 63. The two changes were not measured apart.
That extrapolates to 1.1 to 1.3 GB for 32 million.

The time is missed. On two cores of a loaded VM the uncached start took 5.4 s against 7.0 s, and 34 s against 42 s while a soak shared the cores. It needs 1 µs of CPU time for each segment, so at least 32 s for 32 million,
whose summaries have 8.4 GB. A file has one or two segments of each stream, so a shorter summary would gain little. It takes an index of the packed extents for each few hundred files, which is not built.
Mapping such an index into memory was rejected, because a damaged disk would then end the relay.

## 32 million segments

The extrapolated time was too low: measured, the start took 70 s and 1,109 MB. The data set has real summaries (8.4 GB), but each 256 log files are hard links to one, since 32 million records of 4 KiB exceed the disk.
So 358 inodes of log files are read instead of 91,429, and the header reads bypass the guest's cache but probably not the host's. All runs had two cores of a machine with a load average of 26 to 70.

| Step | Start | Peak memory |
| --- | --- | --- |
| Summaries (one run) | 70.0 s | 1,109 MB |
| An index for each 256 files, with single records sorted by id; more regular timestamps than in the other rows | 8.9 to 9.7 s | 1,110 MB |
| Two bits for a time that is as predicted or 1 ms off, a flag for the duration, and the location as file and block | 8.5 to 10.1 s | 847 to 855 MB |
| The index holds the packed tables themselves | 6.3 to 6.5 s | 863 to 865 MB |

The first index only moved the limit: one thread decoded each record and packed it again, at 200 ns. Now eight threads decode the tables, to apply the holes and to rebuild the digests,
and the store appends each as bytes, after coding its first segment again. That also removed the index's own record format. A run's segments share one `recording_time` there, since the store keeps only the highest.

| Where the time goes, in one profiled run of 7.2 s | CPU time |
| --- | --- |
| Reads: 500 MB of indexes, and one block of each log file | 2.3 s |
| Decoding the tables | 1.6 s |
| The main thread: listing 183,000 files, the table of about 285,000 extents, and repair's schedule | 3.5 s |
| All threads | 10.1 s |

Two cores need 5 s for that. The next steps would be to check the log files after the start, and to schedule the first verification with one cursor instead of a state for each extent.
A checkpoint of the store's whole table was rejected on paper: it changes with each erasure, while an index is as immutable as a summary, and the holes remain the only record of a deletion.

## Long listings

A listing of 72 h decoded and encoded 129,600 entries at each of three members, merged all three at the edge, and got a message for each copy from both stores. Now a member sends its stored extents
as they are, the edge decodes each digest once, and a store states each complete extent by a bitmap and a digest, which the edge compares with the catalog. An extent that differs is requested in full.
The passes over the order use one iterator instead of a lookup for each position. These were not timed apart.

| Three relays on two cores, three runs each, one release after the other | 0.3.1 | Now |
| --- | --- | --- |
| One playlist | 0.66 to 0.79 s | 0.48 to 0.54 s |
| 20 at once | 9.9 to 11.0 s | 5.4 to 5.6 s |
| 150 at once (one run) | | 40 s, all with status 200 |

The CPU time is only a little below that of 0.3.1, at 0.40 s against 0.47 s for each of the 20; the rest is the overlap of the storage thread with the formatting. Most of it is now in the edge's passes over its B-tree of entries, and in page faults.

A cache at the edge was rejected: a running stream would invalidate it every 2 s, and the first request would gain nothing.

## The rate of repair

Repair started no chunk above 4 MiB in flight, so that new segments never queue far behind it. That is 168 Mbit/s at a round trip of 200 ms. The limit now grows by half of each chunk that meets no queue of 100 ms,
and falls by as much otherwise. `repair_rate` simulates a link of 1 Gbit/s, a fifth of it live; each row is one deterministic run, and no live frame was late in any.

| Share of the spare capacity | Round trip of 40 ms: before; after | 200 ms: before; after |
| --- | --- | --- |
| No loss | 0.94; 0.94 | 0.21; 0.91 |
| 1% loss | 0.71; 0.93 | 0.15; 0.82 |
| The capacity silently halves | 0.84; 0.84 | 0.55; 0.81 |

A message for a whole extent was not needed: 16 extents with four segments each keep 48 MB ready. The simulator's disks have no bandwidth, so a disk's rate was not measured.

## Popular replays

Every request downloaded its segment. Requests now share a download, and the edge caches it. A plain cache would serve a segment
after its deletion, and would hide a lost segment from the fault tests, so a holder confirms the checksum first, with the existing
chunk request for the last four bytes. 400 requests for an 800 kB segment move under 820 kB in the simulated cluster.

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

## Popular replays

Every request downloaded its segment. Requests now share a download, and the edge caches it. A plain cache would serve a segment
after its deletion, and would hide a lost segment from the fault tests, so a holder confirms the checksum first, with the existing
chunk request for the last four bytes. 400 requests for an 800 kB segment move under 820 kB in the simulated cluster.

# Retries and back pressure in storage

## Problem

Three overloads outlasted their cause, or lost media. `RpcEndpoint` repeated every unanswered request each 250 ms, and handlers executed each copy. Every segment whose commit had failed started another after 500 ms.
The spool synced each file by itself, kept the writes of removed segments in a queue without a limit, and dropped segments at its memory limit even if the disk was only slow.

All figures are single runs, on five cores of a machine that also compiled.

## Requests

| Option | Verdict |
| --- | --- |
| Exponential backoff of each call, alone | A vote has 1.5 s, so a slow member still gets three copies, and a lossy path too few. |
| A window of outstanding calls for each node | The three calls of a merge would leave three queues at different times, and votes count only within 1.5 s. Merges that wait for a disk would also block reads. |
| A budget of retries, as a share of the requests | It needs a floor for idle callers, and the floors of 100 edges triple a member's load again. |
| Repeat only what a later request has overtaken, plus probes (RFC 8985) | Chosen. A slow node answers in order and a stalled one not at all, so neither gets more than the probes. After an outage, the first answer releases all repetitions at once. |

Only the last was built. The order holds within one kind of request, so each kind has its own window. A response names the transmission that it answers; without that, the answer to a probe would prove nothing.

A handler recognizes no repetition itself. Several handlers drop a request so that its caller repeats it, so the endpoint cannot wait for a response to each. A request is in progress while a copy of its `Caller` exists.

## Commits

A limit on all commits would delay first attempts, and hide the failure with which a sole local copy leaves memory. So only retries wait, in a `RetryQueue` for each shard, whose window follows the latency.

| 1,500 streams; two of three members stall for 40 s | Before | After |
| --- | --- | --- |
| Repeated requests per second during the stall | 300,000 to 600,000 (3,000 streams) | About 100 |
| Acknowledgements per second in the first 5 s after it; the input is 750 | None for over 50 s | 2,280 |
| Backlog of 30,000 segments | Grew | Gone after 25 s, with the members' core at 100% |

While it drains, the edges repeat up to 5,400 requests per second. We infer that these go to the slowest member, which no quorum waits for, and which drops what exceeds its queue.

## The spool

| 500 files of 25 kB on ext4, three runs | Write and sync | Replace the earlier versions |
| --- | --- | --- |
| Start all writes, then sync one by one | 290 to 399 ms | 243 to 403 ms |
| Sync on 64 threads | 78 to 346 ms | 192 to 336 ms, one by one |
| One file for all | 24 to 27 ms | |

One file for all is fastest, but needs another format, with compaction and erasure. So does journaling held frames, whose state changes. `syncfs` waits for the writes of other programs. We chose concurrent syncs, and kept the formats.
Our first version renamed the files one by one, and still lost 900 ms in the median on a real disk, where freeing a replaced file waits for the device. Renames and removals are now concurrent too.

| Media lost in a crash, median and maximum | Before | After |
| --- | --- | --- |
| 500 publishers, syncs of 2 ms | 3.3 and 3.7 s | 0.3 and 0.4 s |
| The same, syncs of 20 ms | | 0.5 and 0.6 s |
| The same, a real disk | | 0.4 and 0.6 s |
| 1,500 publishers, four cores for the four relays | | 0.4 and 0.5 s |
| 1,500 publishers, one core for the edge, which is saturated | | 1.7 and 1.9 s |

The delay still grows by one sync for each 64 publishers.

The queue moved from the spool's thread into `Spool`, which passes on one group at a time. A replaced or removed segment thus frees its memory at once, and is never written. A full queue holds back frames.

## Chunks on a slow path

With 1 Mbit/s of spare capacity for each node, a chunk needed over a second on its channel, and expired there. Each window stayed at one chunk.

| `DrainsWithOneMegabitPerNode`; the limit is 5 | Segments per stream that remain |
| --- | --- |
| Before; with the new retransmission rule | 17.8; 15.1 |
| Plus a lifetime of 5 s | 17.3 |
| Plus one channel for all chunks of a node, instead | 8.5 |
| A lifetime and a retry interval of 2.9 s while the window is at most 1 MiB, instead | 6.0 |
| That, and one channel for each pair of nodes | 2.1 to 5.3 |
| That, and one channel for each node | 2.2 |
| The interval follows the replies, up to that bound; chosen | 4.1 |

The fixed interval left two attempts to a chunk on a lossy, fast path, and failed `ToleratesLostAndDuplicatedMessages`. With 12 nodes on a link of 18 Mbit/s, 6.8 segments remain at the end of that test.

## Saturated hosts: still open

We counted the bytes of each service in `host_saturation`, with 100 nodes on 20 hosts, 2,250 thin streams and five recorded ones of 3 Mbit/s. The hosts have 80% of the capacity that they need for 3 s, and then 140%.
Link state rises from 0.3 to 12 MB per half second and the directory from 0.2 to 6, but both decay. Without the recordings, frames are on time again 5 s after the fault, with relapses for another 15 s.
With them, the network had not recovered after 27 s: their backlog is paced to the links' capacities, fills the queues of the hosts, and so starts the next flood.
Chunks would have to yield to a queue outside their channel, but not to their own, in which they must wait on a slow path. That is not built.

# 62,500 claims at once

## Problem

A cell must reclaim its 62,500 streams within 10 s. `cell_benchmark` does that to five real
registrars with real disks, through the client library, with every stream acting at the same moment.
All figures here are from a machine that other work kept at a load average of 40 to 65, so they are
slow and noisy; the collapses are the point.

The first run passed at 4 to 5 s for each phase. Repeats did not: one takeover from a live edge took
24 s, with 309,000 attempts for 62,500 streams.

## Profile

A registrar spends about 50 microseconds per takeover, three quarters on the core thread, mostly on
cache misses in trees (entries 8%, holders 7%, the directory 8%) and in `malloc`. Nothing dominates.
The entries stay in a tree on purpose: rehashing 20 million names would stall live media.

So the collapse is queueing. A client gives up after 3 s and claims again. The edge served requests
first in, first out, so it sent the claims whose clients were about to give up, behind the releases
of those that already had.

## Options

Seconds for the takeover from a live edge, run in turn:

| Variant | Runs | Ticket and claim |
| --- | --- | --- |
| First in, first out | 7.8, 8.6, 4.6 (earlier: 4.3, 4.6, 24.2, 5.7) | 5.6 to 5.9 |
| No release for an unsent claim, or to a registrar that has refused it | 9.1, 4.9, 11.7 | 5.7 to 6.6 |
| **The same, newest first** | 4.9, 7.3 | 5.0, 5.8 |
| The same, 8,192 requests in flight instead of 2,048 | 36.3, 3.9 | 2.6, 1.9 |

- Skipping releases gained nothing measurable by itself. It stays because newest-first depends on
  it: a claim that times out in the queue must cost the registrars nothing.
- Newest-first is within the noise too. It was kept for its behavior under overload, not for a
  measured gain.
- The larger window was the tempting one: ticket and claim became 2.5 times faster, because 2,048
  requests per round trip and sync is the limit there. But heartbeats share the registrar's queue.
  With 8,192 from each of two edges that queue can exceed a lease, and a vote without a lease decides
  nothing; that is the likely cause of the 36 s run. The window stays at 2,048.
- Holders moved to a hash table, for at most 7% of a registrar's time.

## A restart of the whole cell

Silence and the transfer of 62,500 entries take about 5 s, which was exactly when edges closed
accepted sessions for lack of a quorum. Those publishers reconnected, and their new claims starved the
reclaims. An accepted session now waits up to 20 s while its registrars are reachable.

| | Until all five are healthy, s | Reconnects |
| --- | --- | --- |
| Close after 5 s | 8.6, 14.7, 27.4 | 37,000, 95,000, 437,000 |
| **Wait while reachable** | 8.5, 7.7, 7.6 | 0, 0, 0 |

## A wrong lead

Takeovers from a dead site once showed 3 million attempts and 36 s. Counting the causes showed
"connection refused": publishers that the benchmark had not switched yet were retrying the dead site,
and saturated the benchmark's only thread. It now switches them all before it reads a socket.

## Next

Under this load the takeover from a live edge still took 5.9, 7.0 and 12.6 s, with up to three
attempts per stream; on the idle machine, 4.1 to 4.5 s. A client that waited for the edge's own verdict instead of 3 s would waste less.

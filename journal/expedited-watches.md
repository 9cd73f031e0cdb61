# Watches that cannot wait for the report budget

## Problem

Unsaturated runs of 96 and 200 nodes had 31 and 35 stalls over 1 s, and nobody had traced them. We gave each
violation in the report a timeline of its publisher and viewer, and ran the scale scenario's three faults on
the 90 sites, with 100 to 130 real relays on one machine. The first run had one stall:

```
13.989 frame 56, 89 ms old       14.024 viewer subscribes at man/0       15.524 frame 63, 225 ms old
```

The client had failed over 24 ms after `lon` died. Its new site then took 1.5 s to get the stream. Two things
delay such a watch: its parent is often the failed site, and every level of the tree may hold it for up to 1 s
in the [report budget](directory.md), which re-parenting has just used up. The independent audit found the same
delay in the keyframe requests of resumed viewers (three stalls of 1.05 to 1.42 s).

Joins pay the budget too. The slowest of 40,000 took 2.93 s, and a viewer expects frames after 3 s.

## Options

| Option | Verdict |
| --- | --- |
| Exempt every new site from the budget | Not built: a celebrity's home would get 90 reports. |
| Exempt a site that has had no frame for 1 s | Not built: it is too late for a stall, and a silent celebrity would get 90 reports. |
| Exempt all reports for 2 s after a site fails | Not built: the watch would still wait for the failure to be noticed. |
| **A resuming viewer's site tells two registrars directly** | Chosen. It costs the home site a few entries per site that takes over viewers, and reuses the standby level. |
| **Keep the 1 s interval only toward the root site and the ingest site** | Chosen. Another site can now get 144 reports for one stream in 2 s, instead of 32. |

| Run (one each, busy machine) | Stall after the hub's death, ms | Join p95, p99, max, ms | Home entries |
| --- | --- | --- | --- |
| Before: 130 relays, 30,000 viewers | 1,535 | 1,024, 1,548, 2,930 | 28 |
| Both changes: 100 relays, 7,000 viewers, 500 more of them at the hub | 686 | 959, 1,655, 2,637 | 23 |
| The same, and the budget is recomputed when the location arrives | 824 | 729, 1,022, 1,739 | 24 |

The second row shows a wrong guess: the shorter interval did nothing at first. A site learns where the stream is
only from the reply to its first report, and had by then charged two reports at the long interval.

The remaining stall is a publisher's: the old lease (350 ms), a frame interval on each side (200 ms at 5 fps)
and the path. With all 1,000 nodes in the simulator at 8 ms per step, the longest stalls were 864 ms for
publishers of the dead hub, 646 ms for its viewers and 432 ms for everyone else.

## The watch itself crossed the failed site

A site that takes over viewers is usually a neighbor of the failed one, and its best path to a registrar starts there.
The watch waited for local repair, or for a retry after four path delays. It now takes two paths, as does the
registrar's message to the ingest node, and the first retry comes after 100 ms.

In the [simulated hub failure](site-capacity-shares.md#options), with two seeds, the last ingest node learned of the
new site after 425 and 405 ms instead of 515 and 485. Stalls over 700 ms fell from 43 and 45 to 14 and 16, but
a later commit gave 44 and 10: queues at the pacers dominated.

## A race between grafts and history

`celebrity.toml` then missed its `decodable_ratio` with two seeds of three (0.9968, 0.9987), all in the star's first
second. We guessed at too little parity for the bursts of recent frames, but the simulator missed 332 viewer-frames
without any loss (514 with it), and none without grafts. A trace showed a site that received frames 0 to 2 and then 6:
its parent had got 3 to 5 through a graft of its own, then grafted the site, and then got the source's history.

| Option; simulated, seed 1 | Missed viewer-frames | Join p95, ms |
| --- | --- | --- |
| Before | 514 | 559 |
| Graft only after 250 ms of reception | 0 | 937 |
| **A graft forwards nothing older than the parent's newest frame at its start** | 0 | 604 |

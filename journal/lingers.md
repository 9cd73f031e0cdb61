# Lingers that follow the next viewer

## Problem

In `feed.toml` the report's `detours` were 1.30 of a link cost of 2.63, although no link failed. A site kept a stream for 2 s at the node and 5 s at the
ingest node, after views of 4 s.

## Options

| Option | Verdict |
| --- | --- |
| Shorten all lingers | Not built. The 5 s cover a new root, an expedited watch and a handover, whose sets start out partial. |
| **A watch says which sites have lost their viewers** | Chosen. Only those leave at once. A relay of an older release drops the field, which gives the old behavior. |
| Linger by the link's spare capacity | Not built. A lingering stream reports no audience, which ranks it for shedding, and a cold join now costs one round trip. |

A fetch costs about 1.3 s of the stream, so a linger pays from about 0.75 joins per second at the node. Below that it is 200 ms, for a viewer that changes its
connection. [Grafts](directory.md) had relied on the lingers, so a grafting site now stays in its own report until they end.

## Result

With the scaled scenario of [group-of-pictures.md](group-of-pictures.md), `detours` fell from 1.30 to 0.21, which confirms the guess. The fetches added 0.31, and
headers and repair are 14% of the rest: 1.75 in all. The report has no part of its own for lingering. A node sees its unwatched bytes, but not which
links carried them only for it.

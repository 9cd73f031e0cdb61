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
headers and repair are 14% of the rest: 1.75 in all.

A node sees its unwatched bytes, but not which links carried them only for it. The report's part `lingering` therefore takes them to cross as many links as watched ones.
In the whole of `feed.toml` it is 0.09 of 1.66, which is all that a linger by the link's spare capacity could still save.

## A site that returns at once

With short lingers, a site often returns while packets of its previous watch are on their way. `JoinJustAfterTheEndOfAWatchHasNoGap` then had a gap in 30 of 750 runs
(seeds 1 to 150). In each, the node had started at such a packet:

| First packet | Effect |
| --- | --- |
| A retransmitted part of a frame whose other parts had arrived before the join | The node waited 460 ms for that frame, and reported it as lost. |
| A whole old frame, such as the answer to the previous watch's request for source repair | The frames after it had passed before the join, and were too old for the ingest node's history. |

A site with other receivers already withheld older packets from a joining node. A returning site had lost that state with its last receiver.

| Option | Verdict |
| --- | --- |
| A longer linger at the ingest node | Only moves the window: the site always learns of its removal one path delay later. |
| History without its 100 ms of slack | The missing frames were 300 ms old at the join, so they cannot arrive in time. |
| The fetched reply fills the hole, or moves the start | Helps only a join that fetches. The reply's copies have expired too, and skipping would cost a resumed viewer at the node its frames. |
| Report no gap before the first keyframe | Hides the gap and keeps the wait. |
| **The site's owner keeps the entry until its packets have expired, and a return takes only frames ingested after it** | Chosen. It removes only a prefix, so it cannot cause a gap. The new watch's frames are ingested later anyway. |

The filter also admitted the rest of the newest frame, whose first packets had passed. It now admits or withholds whole frames. The test then had no gap in 750 runs. In 1,190 more, with
pauses of 201 to 559 ms, it had none either. The price is the history: a viewer without a fast start that arrives within 475 ms of its site's departure cannot start at a keyframe that
has just passed. One case remains in theory: frames ingested between the return and the arrival of the departure at the ingest node, followed by a new watch that is over 300 ms late.
`SiteThatReturnsDoesNotStartAtAPacketOfItsPreviousWatch` forces the race on a lossless link.

## A return that waits for the report budget

The case that remained in theory [appeared](hundred-machines.md#the-stall-in-the-simulator) with 90 sites. A unit test confirms the inferred cause: a departure rides on any report, also one that empties the budget,
and the return then waits 1.05 s at a child of the root site. Three seeds of the scenario no longer showed a stall over 1 s, so that test is our only reproduction.

| Option | Verdict |
| --- | --- |
| Four children per site, for an interval of 500 ms | Not built: it deepens the tree for every join. |
| No departure in a report that empties the budget | Not built: a stream with a join every second would never lose a site. |
| A linger of 500 ms at the ingest node | Not built: a return can then miss the next report too, and wait 1.6 s. |
| **A return takes the urgent report that a failover has** | Chosen. It restores all recently removed sites, and no site is removed until the next urgent report is allowed, so a second return needs none. |

In the test, a return reaches the ingest node within 400 ms instead of 1,050. The bound on the home site's reports is unchanged. A failover's keyframe request can find the urgent report used, and then waits for the budget.

In those three seeds, with one node per site, the longest stalls fell from 646, 306 and 330 ms to 310, 294 and 292. The link cost stayed within 0.4%, and the home site got the same 26 to 28 entries.

# Events that survive the backend and a site

## Problem

Webhooks were held in an edge's memory and tried for 4 s. A 15 s outage of the backend lost them, a dead edge sent no end, and a reconnect looked like a new start.
The target: at least once, in order for each stream, one start and one end id for each broadcast, across 24 h and the loss of a site. At 250,000 streams of 10 minutes that is about 1,250 events per second.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| A consensus log for each cell | One order and a trivial cursor, but a second replication protocol with a leader and reconfiguration. A total order is more than anyone needs. |
| The edge commits its events to a quorum, like catalog entries | The edge is dead when the most important event is due. |
| Events as values of the catalog's records | Those merge and catch up already, but they are keyed by stream, so "everything after this cursor" would scan them all. |
| One log ordered by time, read up to a settled watermark | A late write behind the watermark is never delivered, and a wrong clock makes one. |
| **Each member derives the events from its registrar, with ids that depend only on the broadcast** | The registrars' quorum has decided the facts. A log is copied with the request that serves the API, and a duplicate is dropped by its id. |

Session and segment events stay with their node, on its disk. Replicating them would cost 125,000 events per second for segments alone, and receivers rely on getting `session.closed` from an edge that is cut off.

The new types are not posted by default, because a receiver that follows the earlier documentation may fail at an unknown type, and a failed batch now blocks the later ones.

## What the design had to cover

| Case | Answer |
| --- | --- |
| A member sees generation 9 and has missed 8 | A round first reads a read quorum's logs and unlogged facts. |
| A recovering registrar merges millions of ended entries | A start is derived only from an edge's own statement, never from a merged entry. |
| A native publisher returns after the orphan timeout | No timeout can be final while tickets stay valid. A second start id would break "exactly one", and silence would leave the backend wrong; so there are two further types. |
| A crash or a restore loses the end of a log | A position names the boot that wrote it, and is cut at the first number of the next boot. |
| A member with an empty disk has the lowest id | It would post 36 h of events again. So the member that posts keeps that role. |
| A member copies events whose ids the others have erased | It copies only those of up to 36 h. The first version judged that by the event's wall time, and the random fault test, whose clocks differ by up to 1,000 h, lost events in 2 of 6 seeds. Ages now count in uptime. |
| The members compare their logs every 2 s | That kept the links from becoming idle: 5,797 bytes of reports against a limit of 2,235 in `IdleNodesProbeLessOftenAndStillDetectAFailure`. Rounds now stop 5 s after the last change. |
| `recording.completed` from a listing | A listing seals and commits positions, which would make a returning publisher's segments late although nobody watches. The event only reads the catalog. |

## Measurements

`benchmarks/events.py scenarios/small.toml`, one run each on 24 cores of a machine with a load average of about 100. The streams start as fast as the registrars accept them. No webhook event was repeated.

| Streams | From an acceptance to its webhook | From the last acceptance to the last webhook | Reading the whole list |
| --- | --- | --- | --- |
| 1 | 0.04 to 0.19 s | | 0.02 s |
| 100,000 | | 2.8 s | 5.2 to 6.0 s |
| 250,000 | | 1.1 s | 14.7 to 16.6 s |

A reader gets about 16,000 events per second, since a page of a cell has at most 1,000 and takes a round trip. So a backlog of 24 h at 1,250 per second takes two hours. A log of that size has not been run, and an outage of 25 h only for a lone relay in the simulator.

Viewer records, on two cores, three runs: 50,000 views in 3.7 to 4.2 s all had their record within 0.3 to 0.7 s more; a single one took 0.02 to 0.06 s. Their cost for each frame has not been measured.

`RandomFaultEventTest` passes 240 of 240 seeds. If a round does not wait for a read quorum, 6 of its first 12 seeds fail.

## Three holes in the first version

**A start that its edge never reports.** The edge accepts a session with the quorum's votes, and tells the registrars half a round trip later. If it died or was cut off in between, a broadcast had no events.
An edge that dies just before the votes arrive and one that dies just after send the same messages, so the cell must err in one of the two.

| Option | Verdict |
| --- | --- |
| Accept only once a quorum has the edge's report | Not built: one more round trip for each start and failover. |
| Each vote is a start | Not built. Two simultaneous starts, or a client that leaves during its claim, would give events of an unaccepted broadcast without any fault. |
| **A voter presumes the start only if it loses the edge before a report or a release** | Chosen. The release says whether the session was accepted, and travels in the heartbeat that acknowledges a revocation, so a connected edge causes no false start. |

Both quorums share a voter, which presumes the start before its vote for the successor leaves. A presumed start that finds a later broadcast in the log is therefore of an unaccepted session, and is dropped.
The first test of a release without frames passed on the old code, because the links had repaired its outage of 50 ms; it now lasts 1.5 s.

What remains is the loss of the edge together with every voter, which is one node if the cell has one member. That member must accept publishers while it is cut off, since that looks like the death of the other site.
If it then loses its disk, no remaining node has had a message about the broadcast. Without a partition the window is one round trip to the other site; it was [closed later](#a-copy-before-the-acceptance).

**A name that moves to an added region.** The simulator showed the new cell's `started` and `ended` of a later broadcast before the former cell's backlog.

| Option | Verdict |
| --- | --- |
| Readers and the posting member wait for the former cell | Not built: cursors and webhooks each need a barrier across shards, and a failing webhook of one region would stop another. |
| The events stay with the former cell | Not built: its members no longer have the facts. |
| **The new log starts with a copy of those names' events** | Chosen. Both logs are prefixes of one sequence, with equal ids, so any interleaving is in order once repetitions are discarded. Readers are unchanged. |

A former member without such a name answers at once from its indexes. Otherwise it scans 50,000 events for each round trip, so by arithmetic a full log of 50 million delays the new region's first events by 1,000 round trips.

**`recording.completed` after 32 s.** With full stores it reported 1 of 4 segments, while the edge had the others in its spool. The monitor now asks the broadcast's nodes for pending segments, as a listing does, and reads the catalog again after their answer.
An edge that is cut off with spooled segments and one that has died send nothing alike, and the event is promised after a dead edge. So it comes without those segments once the edge has been absent for 30 s.

## The first facts of a new log

At the end of an upgrade from 0.3.1, the audit read a broadcast's start before the events of its predecessor, in two of three runs. The order relies on a quorum having each fact, but a voter of 0.3.1 keeps none.
The log begins when the last member is upgraded, and two near members then logged without the distant one, which alone had the earlier facts.
For 1 s after its recovery a member now logs only with every peer's answer. If that peer is cut off or slower than that, the order [can still be wrong](bugs/bug-events-from-before-an-upgrade-were-out-of-order.md).

## A second phase

Could the edge avoid false events by accepting a publisher only once a quorum has its report? We built that in the simulator, without presumed starts, and killed the edge at every second millisecond of a start. The round trip is 40 ms.

| | Acceptance after | Kills that give events without an acceptance |
| --- | --- | --- |
| Votes, with presumed starts | 94 ms | From 50 to 92 ms |
| A quorum has the report | 136 ms | From 94 to 134 ms |

The interval keeps its length, and every start and failover takes another round trip, so this was not kept. No protocol can do better: the cell gets the same messages from an edge that dies
just before the last reply and from one that dies just after it. It must log both or neither, and a missing broadcast is the worse error.

## A copy before the acceptance

With two sites, one node is the only voter, and its loss is within the promise. There the edge now passes the start to the other site's event member, and waits for the reply.
The member adopts the fact as it does those of a round, so it logs it once the registrar has answered or has been removed, which keeps the order.

| Start in the simulator, with a round trip of 40 ms | Before | After |
| --- | --- | --- |
| At the registrar's site | 14 ms | 58 ms |
| At the other site | 92 ms | 94 ms |
| The other site is down | 15 ms | 18 ms |
| Its storage thread hangs | 11 ms | 1,014 ms |

Independent testing then showed that the copy was only in memory while it waited. It is now synced before the reply, which adds one sync to these times.
Logging it at once would need no new table, but it could then precede events of the stream that only a cut-off registrar has. A publisher that leaves during the copy is accepted first, since the copy cannot be recalled.

A later attempt of a native publisher does not wait, because a failover must stay under 1 s. A registrar that is cut off must still accept publishers, so their events remain at risk until the partition ends.

## When a recording's totals are final

Three rules had grown here: a seal alone, a seal with gaps and the edge's answer, and 32 s with every node's answer. Independent testing broke the first twice, because the seal can precede the entry of a segment whose only copy is at the edge.

| Option | Verdict |
| --- | --- |
| Keep such a segment pending until repair has committed it | Not built. It would also delay the end time and the playlist's end, and an edge of 0.4.0 would still seal early. |
| Ask the nodes only if the entries have a hole | The second rule. A missing last segment leaves no hole. |
| Ask, but after a seal wait for no silent edge | Not built. A second outage would give totals that a later event must correct. |
| **Always ask; a seal only allows an early check** | Chosen. One more catalog read for each broadcast, and one request to each of its nodes. |

The cost in time: if an edge of the broadcast has disappeared within the last 30 s, as at a failover or a restart just after the end, the event waits for its return or the rest of those 30 s.
A mere store is no reason to wait, since an edge that answers has every segment that the catalog lacks, unless it has crashed; the recount at the store's return covers that.

## Starts that a power loss erases

A start is on the voters' disks before the acceptance, but in a synced log only after the edge's report, a round and a group commit. A power loss of all nodes took the events of 18 of 174 broadcasts that had started around it.

| Option | Verdict |
| --- | --- |
| Sync the fact at once | Not built. It only shortens the interval. |
| Presume every stored session at each boot | Not built. One restart would give events to each claim that was abandoned in the 12 s before it. |
| **Presume it after a recovery without a running quorum, unless its edge speaks first** | Chosen. Those false events then needed the restart of a quorum, and ended when [the release was stored](bugs/bug-abandoned-claim-had-events-after-a-restart.md). |

# A stop is a session epoch without a publisher

## Problem

After the reply to a stop, nothing that the publisher sends may be delivered or recorded, even by an edge that is cut off. A takeover already has that property: it completes only when no lower
epoch holds a lease. So a stop is a claim of a marked epoch, and reuses the quorum, the fencing and the viewers' notice of the end.

## What failed

| Attempt | Failure |
| --- | --- |
| The ban is a field of the stop epoch | A higher claim that reached only a minority replaces the record at that registrar, and with it the ban. The ban is now a separate value with its own order. |
| Write the ban without first reserving its order at a quorum | A write that had failed with 503 could later override a newer, confirmed one. |
| The stop holds a lease, like a publisher | Concurrent stops superseded each other: 9 of 40 simultaneous bans failed. A stop now only waits until no lower epoch holds a lease. |
| Viewers get the notice, and frames as before | Frames in flight arrived after the notice, with gaps. The fan-out drops frames below a stop epoch. |
| The notice is the stop's record | Registrars, the directory and a viewer's write each keep only the newest record, so an encoder that reconnected at once hid the stop; the audit showed it. Every later record now carries the last stop's generation, merged by its own maximum. |

## Delayed requests

A request that a partition delayed reserved its generation after a later one, and won.

| Option | Verdict |
| --- | --- |
| The request names the ban's generation | The default request would stay unsafe. |
| Read the ban, and write only if it is unchanged | The read is delayed too, and returns the later ban. |
| Order by the nodes' wall clocks | They may step. |
| Fail every request that takes over a few round trips | A slow disk or a lost packet would fail requests without any conflict. |
| Compare with the time at which the ban changed | Misses a later request that has reserved a lower generation and not yet written. |
| **Registrars report the age of the last conflicting reservation** | Chosen; only it was built. |

An age needs no common clock. The answer's arrival minus the age is the latest time of the conflict, and the heartbeat's send time minus the age the earliest. The first version failed a request on the latest time alone, so an edge that
was paused with its answers queued refused a ban without any conflict. Such an answer is now ignored, and the retransmission decides. A ban does not conflict with tickets, or a publisher could hold it back by reconnecting.

## Measurements

`benchmarks/control_api.py scenarios/small.toml`, a stop with a ban:

| Request made at | Reply | Viewer told, after the request |
| --- | --- | --- |
| Near the cell | 0.05 to 0.08 s | 0.08 s |
| Another continent | 0.22 to 0.24 s | 0.21 to 0.22 s |

`zephyr simulate --moderation` passed 60 of 60 seeds, and 499 of 500 with `--topology-changes`. In the failing seed a member was replaced, another's disk was rolled back, and
then the whole cell restarted; the cold start does not ask the removed member, and a reservation was lost. Publishers' claims are exposed to that sequence in the same way.

The audit with `--moderated` and real relays, seed 3 for 120 s with link faults: 34 stops, 32 bans and 32 revocations, and no violation.

# Checks that can fail

## Problem

A review of the tests of 0.4.0 listed 22 skips, exemptions and inverted tests. Several let a broken promise pass CI: a host stall of 20 ms excused late and unreported frames,
a fixed bug's script could fail to start without failing the run, and under two faults the audit accepted a listing that omitted a confirmed segment.

## Rule

Only a time bound can be inconclusive: a stall, a reconnect, the 99%, or the detection of a failed edge. That needs a measured stall of the host, and a third such test fails the run.
Every exemption has unit tests of its documented case and of the nearest cases that it must not cover.

| Check | Accepted before | Now |
| --- | --- | --- |
| Scenarios | Late and unreported frames after a host stall; anything beyond the first 1,000 violations | They fail, by the report's counts, in every test that runs a scenario |
| Scenarios | A saturated run without violations was a skip, outside the limit | It passes, as it did without a stall |
| The audit after a host stall | Every rule of `deadline`, outside the limit | Only `TIME_BOUND_RULES`, within the limit |
| The audit with moderation, deletions, browsers or topology changes | Late frames, unreported last frames | Both fail. The run with browsers and topology changes also judges the time bounds. |
| A frame's age | Any two lags of the clients in its flight | Only lags within 100 ms of its send or arrival |
| A missed keyframe | Any number of waits, without a fault, also from WHIP, which takes requests | One for each viewer, session and fault, of a publisher without requests |
| Listings | An omitted segment beyond the fault limit; `is_missing` always | An omission never; `is_missing` only beyond the limit |
| The fault limit of replay | Any fault within 120 s of a removal or a lost disk; a name's move | Only another site's failure, and for a removal only until it is complete |
| A name's move to an added region | A stall of any length | The 2 s of a reconnect; two such moves stalled viewers for at most 0.4 s |
| Revocations | A restarted edge; a pending site under any partition | A paused or cut-off edge; a partition between it and the request's node |
| A late part | Any pictures that were seen before | The start of one group, from its keyframe |
| Scripts | A harness error; an open bug that did not show | Both fail, except three intermittent scripts, and an open bug's harness error after a host stall |
| The testbed's second verdict | Waits of load threads beside the machine's own relays | Only on a machine without relays |

The audit also gained an upgrade from 0.4.0, bans of 48 idle names, stops of later broadcasts, revoked tokens after the run, and publishers that start together.
Release 0.4.0, which copies bans to other names, passed the first version of that workload. It failed four of four runs once every idle name had been stopped once and each relay restarted before the last reads.
Its shared generations did not show in any run, so only a unit test proves that rule.

One exemption is new. Since an edge stores the open segment of a stopped native publisher, a replay can have the start of a segment that the publisher holds whole.
The audit accepts exactly that: in a moderated run, an intact prefix of a segment that was not confirmed before the fetch.

## Restored tests

Each still fails, so none of these had been fixed: a change while one voter stays down, a renumbered store, an SRT caller's outage just after the registrars' boot,
the end of a capacity limit (900 ms, where it once took 200 ms), an early SIGHUP, and a name that ends in `.flv`.

## Rejected or left

- Counting every saturated run toward the limit would fail CI for runs that kept every promise.
- Without any subtraction of the clients' lag, the audit would blame relays for its own timestamps: with three runs on three cores, it lagged for 7 to 29% of the time.
- The decode-only rules for an unknown gap and for video after audio, the 404 after a deletion, and the final playlist's original URL already match the protocol and the guides.
- The testbed's `stall` still counts undecodable frames as progress; the audit's does so only without keyframe requests. The audit judges no 99% for WHEP and `zephyr watch`, and no stalls under moderation.
- The first upgrade test asserted that a segment was confirmed before the first restart, and failed in one of two runs: only native publishers confirmed any. The moderated workload now polls the admin API too.

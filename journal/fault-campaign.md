# The whole-stack fault campaign

## Problem

Sessions and storage each had random tests on a scripted network. Neither had run under faults on the
real backbone, where a failure is noticed late, differently by each node, or not at all.

## Design

- **The real `NodeCore`, not models.** Datagrams are encrypted, routed and repaired. With 2 ms event
  loop steps and three 20 fps streams, a seed of 36 simulated seconds costs 0.27 CPU seconds.
- **Its own checker.** The testbed's checker works from client histories and needs tolerances and
  excuses. The simulator has one exact order of events, so each frame is marked when it is sent as
  superseded or not, and the check is a flag. A violation stops the run at its cause.
- **Faults overlap without limit, except data loss:** one site per round. Durations are log-uniform
  from 20 ms to 8 s, because the races are in the short ones.
- **Recovery is checked, not only safety.** A system that accepts nothing is safe. This check found
  the one storage bug.
- **The campaign must be able to fail.** Tests run it with registrars that do not wait for leases and
  with stores that delete after 5 s, and expect the matching violation.

## Findings

| Rate | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 4 of 2,600 seeds | An acknowledged segment stayed in one region | A store dropped a corrupt copy while the other holder had been *paused* for longer than `replacement_delay`. It counted as gone, was not told, and came back with the same boot id and no reason to verify. | The loss stays pending, and is reported when a node returns. |
| 1 of 10,000 | Replay failed after one site died | A node without a registrar was healthy from the instant it booted, before it had a link. The campaign, like an operator in a rolling restart, went on to take down the other copy. | `/healthz` needs a reachable quorum. |
| 3 of 2,600 | Frames left the core up to 596 ms old | A node booted while one direction of its link had 150 to 570 ms of extra delay, and took half of that as clock offset. | None possible from round trips alone; see below. |

No seed broke order or exclusivity, or lost an acknowledged segment. After the fixes, seeds 1 to
10,000 passed at commit `ef0e42d`, and 7,200 other seeds passed at commits before and after it.

**A wrong guess.** The first regression test for the storage bug isolated the holder instead of
pausing it, and passed without the fix: an isolated node sees its peers leave and verifies by itself.
Only a frozen one sees nothing.

**The late frames** are the known limit of clock synchronization without a shared reference: path
asymmetry at a channel's start cannot be measured. The check was wrong to demand otherwise. It now
stops only when a node boots within 3 s of such a fault on one of its own links, or when the 2.3%
drift is really applied. Before, it was off for the whole of three seeds in ten. Large one-way delays
on established channels remain checked, and pass. [Later](clock-offset.md) the limit proved narrower than that.

## Determinism

Abseil's hash tables iterate in a different order in each process, so any use of that order would
make a seed unrepeatable. The trace hash covers the time and the authentication tag of every
datagram. It was equal across processes for 30 seeds on three threads, and every failure above
reproduced from its seed alone.

## A recovery that was declared too early

One seed of 1,000 failed the final replay with "both did not answer; retry later". A node's pause of 5.8 s had ended 8 ms
before the campaign declared the recovery and killed a site. That node was still absent from every view, so the replay
ran with two failures. Recovery now also requires that every node reaches every other.

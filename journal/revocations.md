# Spreading revocations

## Problem

Any edge can be shown any token, so every node needs every revocation within 2 s, also after a partition or a restart. The traffic at rest should not grow with their number.

## Options

| Option | Verdict |
| --- | --- |
| Ask a quorum at each join | Adds a round trip to every swipe, and does not close running clients. |
| Compare hashes of buckets | Finding one new entry takes several round trips on each hop. |
| Each node follows its neighbors' logs | A new neighbor's log has another order, so each change of a leader transfers everything. |
| **A sequence for each origin, compared over the tree of leaders** | One number for each origin says what is missing, whoever the neighbor is. |

The first three were rejected by reasoning, not measured.

## What went wrong

- Erasing an origin whose entries had all expired made its neighbors offer it again, in a loop.
- One wall clock that jumps ahead would delete revocations early. Two clocks must now agree.
- A node that had just booted admitted revoked tokens until it learned of its backlog. Silence could not tell it that there was none, so a neighbor now says when it has sent everything.
  A neighbor that has just booted too may say so only after its other neighbors have; otherwise two empty disks would confirm each other. Refusing all clients meanwhile was simpler,
  but would turn away anonymous players that do not retry.

## Measurements

`benchmarks/control_api.py scenarios/small.toml`: one revocation is confirmed in 0.23 to 0.26 s. 10,000 from 256 clients take 13.9 s, and the next one again 0.23 s. The limit
of 1,000,000 has not been measured. In the simulator, on a ring with 175 ms between sites and with three leaders killed, every live node has a revocation within 2 s.

# Nodes that are slow but alive

## Problem

In the [1,000-node runs](thousand-nodes.md) the eight nodes of two VMs with 50% steal drew 64% of all
suspicions. They answered often enough to stay live, so they kept their streams. `slow-node.toml`
reproduces that on one machine: a transit node stops for half of the time, in pauses of 50 to 300 ms.

## Options

| Option | Verdict |
| --- | --- |
| Remove the node from the live set | Not built. It would lose its registrar's vote, its store and its clients' streams too. |
| Let its peers vote by their suspicions | Not built. Idle in-site channels give no evidence, and a slow node suspects its peers as well. |
| Let the node withdraw by itself | Not built. On a slow site all nodes would withdraw, one after the other. |
| Weighted hash ranges | Not built. Every change of weight moves streams of healthy nodes, and pauses do not shrink with the load. |
| The node measures its lag; the advertiser compares it with the rest of the site | Chosen; [sites.md](../docs/internals/sites.md#slow-and-draining-nodes) has the rules. |

| `slow-node.toml`, seeds 1 to 3, alternating | Before | After |
| --- | --- | --- |
| `on_time_ratio` | 0.9969 to 0.9978 | 0.99976 to 0.99985 |
| `decodable_ratio` | 0.936 to 0.946 | 0.993 to 0.996 |
| `deadline` violations | 45 to 46 | 0 |
| `latency_ms.p99` | 395 to 402 | 267 to 277 |

"After" includes other changes to repair; with this one and the [timers](thin-channels.md) nearly alone,
seed 1 was 0.9998 on time. All remaining misses are in the first second, before the lag has reached 10%.
A lower threshold would move streams after a single pause.

## What the first version got wrong

- **It acted during a failover.** In `herd.toml` the backlog after the trunk failure raised one hub
  node's lag to 11%. Its 7,000 streams moved to two siblings that were just reaching 100% load, and moved
  back 0.5 s later; the worst second fell to 0.42. The test for spare capacity used a mean that lagged by
  a second. A loaded site now waits for 3 s of evidence.
- **It measured only the process.** At 1,000 nodes one VM's network queued datagrams for 150 to 400 ms,
  while its relays never paused for over 90 ms. The kernel stamps a datagram after that queue. The median
  round trip within the site now counts as lag; in the simulator linked sites know 0.6 s after such a
  queue has built up. A node with fewer than two active in-site channels cannot tell which end is slow.
- **Its hold-down was 5 s.** That VM lagged in episodes, and became an owner again between them. It is now 30 s.
- **The first slow nodes filled the limit**, even when a worse one followed. The worst now displace them.

## Left open

A slow node's own publishers still damage their viewers. Asking them to move would cost each stream a
takeover, and we did not measure whether that is the smaller harm.

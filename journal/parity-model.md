# Parity from a model

## Problem

`ParityPolicy` chose among three kinds of protection by 31 constants, four conditions of a full link and three budgets. Its
[target time](target-time.md) had been measured only in simulation, on topologies that it was developed on. On random meshes of nine
sites (up to 2.5% loss in bursts of up to 4, paths of up to 250 ms) it left 11 to 13 of about 75 pairs over 350 ms at p99.9
with 60 streams, and 2 to 4 of 8 with one.

## Design

[docs/internals/links.md](../docs/internals/links.md#loss-recovery) describes it. The wire format and the decoder are unchanged, so a released relay
decodes every block. The policy, its budget and the model have 15 constants. What replaced what:

| Before | Now |
| --- | --- |
| Full, partial and transit parity, each with its own block, limit and formula | One group of blocks. Each source brings a residual loss and a closing time. |
| A closed form for consecutive symbols, with a correction for their mean distance | A forward pass of the Gilbert chain over the real sequence numbers. A test holds it within 20% of the emulator. It takes 1% of `link_recovery`'s time. |
| A factor of 1.5 on the loss, dropped on a full link | One standard error on the rate and the length of bursts |
| Three budgets; `is_nearly_full`, `is_congested`, `has_uncovered_bursts`, `uses_interleaving`; a second queue limit after a suspicion | One credit, and one overload state that freezes the loss model |
| Interleaving between five thresholds | Spaced blocks if a block cannot outlast the burst that the residual allows, and if they prevent enough loss |

## Steps

`link_recovery`, hops of 20, 110 and 30 ms with 1.5% loss in bursts of 4, seed 1; overhead % / p99.9 in ms / keyframe p99 in ms.

| Step | 150 streams | 40 streams | 8 streams (2%, bursts of 3) | 1 stream (1%) |
| --- | --- | --- | --- | --- |
| Before | 26.6 / 174 | 28.0 / 189 | 34.6 / 398 | 117 / 408 |
| The model, with several open blocks | 13.5 / 218 / 219 | 18.5 / 252 / 252 | 39.5 / 252 / 250 | 213 / 252 / 253 |
| A target of 250 ms, and large frames close their block | 26.7 / 178 / 173 | 24.4 / 226 / 173 | 44.7 / 232 / 173 | 240 / 233 / 173 |

- **Several open blocks** halve the overhead of a busy, bursty link. **Large frames** give that back, since 150 streams have a
  keyframe every 13 ms. We chose the keyframes: behind a weak phone link they decide the decodable share. In simulated `steady` the rule alone
  costs 1% of `link_cost_ratio`, and takes keyframes from `cgk` to `gru` from 238 to 195 ms (seed 2: 230 to 241).
  A second group for large frames was rejected on paper: the frames before a keyframe would still hold it back.
- **250 ms.** With 275 ms real relays gave keyframes of 286 and 303 ms: batching adds 10 to 25 ms to a block's closing time.
- **The budget of a long path.** With three parity bytes per byte at the whole deadline's slack, one stream on 232 ms had 0.049% of its frames over
  350 ms (24 seeds); with three at half of it, 0.017%, for an overhead of 219% in place of 167%.
- **A late copy** of the last retransmission behind bursts of 20 ms: one stream is 0.021% late in place of 0.094% (before: 0.060%), ten
  0.031% (0.062%), and 25 on a narrow link 0.22% (0.22%); means of 12 seeds. A smaller margin on the assumed burst was part of the same step.

## What the link's tests did not show

With one stream, `link_recovery` had under 0.02% of its frames over 350 ms, but whole relays failed on five of six meshes, and lost frames.
Both causes are bursts on the sparse reverse direction, where four lost reports are 80 ms of silence.

| Change | Runs with a pair over 350 ms (six meshes) |
| --- | --- |
| The model | 5 of 6; 1 of 6 with `--no-local-repair` |
| A suspect channel still gets new packets. They had taken only the detour, whenever that met the deadline. | 4 of 18 |
| The datagrams of one frame count as one of the 32 unanswered requests. Ten lost reports had taken a link down, and routing left a path of 204 ms for one of 344. | 2 of 30 |

## Wrong guesses

- The first model was twice as late as the old policy behind long bursts on a narrow link. We blamed the load limit, the choice between the two codes
  and the overload state in turn. The cause was the next, loss-free hop: without a floor for small blocks, and with a standard error on
  the assumed burst, it added about a dozen parity symbols to each late frame.
- A log of failed blocks showed dozens that the model had given 10⁻⁵. Most were timeouts after lost reports.
- Overload first ended all parity for the target time. One pause then left 2.2% of `long-haul`'s frames to a retransmission with 25 ms to spare.
  Such parity now counts as parity for the deadline.
- We let every channel afford the target time. With 92 relays and streams of 50 to 250 kbit/s, parity rose from 0.11 to 0.34 of the media (simulated), and
  real relays needed 3 to 9 s to recover from a pause. Without it under 1 Mbit/s the share is 0.06, and 1 of 382 pairs is over 350 ms.
- Limiting the credit by the offered rate gave detours none, since replays are not offered.

## Results

Real relays on cores of their own (10 for `steady`, 2 to 4 for the others), on a machine with a load of 30 to 55. "Before" is 37f520c. "After" is
the code of each run's time: the first runs precede the fixes for thin channels and the share below. Other work changed the relays meanwhile, so the
CPU time is not this change's alone. Every frame was decodable unless stated.

| Run | Version | Cost | Pairs over 350 ms at p99.9; worst | Keyframes `cgk` to `gru`, p99 | `relay_cpu_s` |
| --- | --- | --- | --- | --- | --- |
| `steady`, seeds 1, 3 | Release | 1.263, 1.258 | 9, 11 of 144; 447, 459 | 400, 402 | 261, 272 |
| `steady`, seeds 1 (8 cores, harness saturated), 2 | Before | 1.276, 1.275 | 0, 0; 318, 289 | 278, 248 | 219, 251 |
| `steady`, seed 1 (8 cores, harness saturated) | The first model | 1.236 | 4; 390 | 286 | 221 |
| `steady`, seeds 1, 2, 3 | After | 1.252, 1.254, 1.268 | 0, 0, 0; 278, 289, 282 | 245, 248, 231 | 234, 243, 235 |
| `steady`, seed 2, harness saturated; 99.93% decodable | After | 1.267 | 25; lost | 338 | 251 |
| One stream from `cgk` on those links, seeds 1, 2 | After | 1.66, 1.54 | 0, 0 of 12; 263, 280 | 263, 235 | |
| Two meshes, 60 streams (one of them new) | After | 1.28, 1.26 | 0, 0 of 77; 313, 298 | | |
| Two meshes, one stream (one of them new) | After | 1.87, 2.02 | 0 of 6, 0 of 7; 259, 278 | | |

`long-haul` has little room between its two targets. Overhead / p99.9 in ms:

| Losses left to retransmission | Runs |
| --- | --- |
| 0.2% | 0.183 / 291, 0.191 / 362, 0.185 / 402 |
| 0.1% (chosen) | 0.1900 / 257, 0.188 / 297, 0.189 / 222 |

`link_recovery` had shown a tenth of these late frames, because it does not deliver in order.

Meshes that were first run after the design was fixed, simulated for 60 s, before / after:

| Streams | Runs with a pair over 350 ms | Such pairs | Cost | Runs that lost a frame |
| --- | --- | --- | --- | --- |
| One (10 meshes) | 8 / 4 | 20 / 6 of 81 | 1.52-2.16 / 1.71-2.67 | 3 / 1 |
| 60 (4 meshes) | 3 / 1 (358 ms) | 14 / 1 of 301 | 1.19-1.31 / 1.21-1.33 | 0 / 0 |

`link_cost_ratio` of the nine shared scenarios, simulated as in the [baseline](link-cost.md#baseline), which has them as the release behaves. `bursts` includes
the code across paths.

| | `steady` | `long-haul` | `bursts` | `transit-failure` | `site-loss` | `publisher-switch` | `celebrity` | `herd` | `trunk` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 1.226 | 1.100 | 1.355 | 1.094 | 1.122 | 1.178 | 1.334 | 1.536 | 1.083 |
| After | 1.243 | 1.101 | 1.484 | 1.100 | 1.156 | 1.187 | 1.380 | 1.573 | 1.083 |

The user time of `link_recovery`, three runs each, was the same within its noise of 30% with 20 and 150 streams. With one stream on a bursty link it rose from 0.3-0.5 to 0.5-0.6 s.

## Limits

- One stream on a long, bursty link costs up to three times its bytes, and thin channels between sites of three nodes raise a network's cost by
  up to 20%. A frame is about nine datagrams and the time allows two frames per block, while one burst in 300 exceeds 20 datagrams.
- In a run of 60 s one stream has 1,800 frames, so a single failed block misses 99.9%. Two of the four new meshes that missed
  had a path change in the run; we did not trace the others.
- A site failure lost frames in 3 of 30 variants, against 2 of 30 before. In the one that we traced, the replay and its parity filled the detour.

# A target time beside the deadline

## Problem

A hop preferred a retransmission whenever one met the deadline. In `steady`, 7 to 11 of 144 pairs of sites were over 350 ms
at p99.9, and keyframes from `cgk` to `gru` took up to 419 ms at p99, on a path of 170 ms. See the [baseline](link-cost.md).

## Design

The target is the deadline minus 200 ms, so each hop derives it, the wire format is unchanged, and a released node merely
does not aim for it. Keyframes have no target of their own: delivery is in order, so a keyframe waits for the delta frames
before it, and those need the same protection. One target of 275 ms serves both goals, 280 and 350 ms.

A symbol whose retransmission would miss the target joins the block of light parity. The count is the least that reaches a
residual loss under the measured Gilbert-Elliott process. Its budget follows the link's spare capacity, and is 0 under stress
or behind a queue. The budget is separate, because a thin channel would otherwise exhaust the parity of the deadline.

## Steps

`steady` for 30 s, simulated, seed 1; cost, worst pair at p99.9, keyframes from `cgk` to `gru` at p99:

| Variant | Cost | Worst pair, ms | Keyframes, ms |
| --- | --- | --- | --- |
| At most 0.5 parity per source, and only if that covers two mean bursts; residual 5e-5 | 1.233 | 349 | 305 |
| At most 1 per source, no such condition | 1.237 | 329 | 269 |
| A budget for the channel in place of the limit per block | 1.238 | 356 | 274 |

`link_recovery`, overhead % / p99 / p99.9 in ms. The first column is `long-haul`; the others have hops of 20, 110 and 30 ms.

| Variant | 150 streams, 5% | 40 streams, 1.5%, bursts of 4 | 8 streams, 2%, bursts of 3 | 1 stream, 1%, bursts of 4 |
| --- | --- | --- | --- | --- |
| No target, residual 5e-5 | 18.7 / 188 / 195 | 13.2 / 398 / 418 | 21.0 / 398 / 421 | 19.9 / 398 / 408 |
| Target, residual 5e-5 | 18.7 / 188 / 195 | 19.5 / 183 / 395 | 32.0 / 393 / 402 | 116.7 / 246 / 407 |
| Residual 2e-5 | 19.3 / 188 / 193 | 19.5 / 183 / 394 | 32.0 / 394 / 404 | 116.9 / 246 / 407 |
| Residual 1e-5 | 19.7 / 188 / 193 | 19.4 / 183 / 194 | 31.9 / 394 / 404 | 116.8 / 247 / 407 |
| Residual 5e-5, block size from the model | 18.7 / 188 / 195 | 25.1 / 182 / 190 | 33.2 / 241 / 396 | 116.7 / 246 / 407 |
| The same with the upper loss estimate | 18.8 / 188 / 194 | 25.2 / 182 / 190 | 33.3 / 242 / 396 | 116.9 / 246 / 407 |

- The residual had no effect on bursty links, because a full block left room for only about 25 parity symbols among 255.
  The block size now leaves the room that the model asks for.
- Wrong guess: that a noisy loss estimate caused the misses of thin channels. The upper estimate changed nothing.
- One late datagram delays about seven frames, so 5e-5 per datagram is about 1e-3 per frame: marginal. The residual is now 1e-5,
  or 0.1% of the loss if that is more. The second term keeps `long-haul` under an overhead of 0.19 (0.182 before, 0.187 now).
- One stream on such a link exhausts its budget of 100% and still misses p99.9. That needs a second path or a sliding window.

## Result

Simulated, before / after. `ring1` and `ring2` are random rings of 10 sites with up to 3% loss in bursts of up to 5; `single` is
one stream from `cgk` on the links of `steady`. All three were run during development, so they are not held out.

| Scenario, seed | Cost | Pairs over 350 ms at p99.9 | Worst pair, ms | Keyframes `cgk` to `gru`, ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- |
| `steady`, 1 | 1.226 / 1.241 | 11 / 1 of 144 | 449 / 366 | 419 / 269 | 401 / 246 |
| `steady`, 2 | 1.238 / 1.256 | 9 / 0 of 144 | 459 / 289 | 347 / 322 | 399 / 283 |
| `steady`, 3 | 1.231 / 1.243 | 7 / 0 of 144 | 443 / 320 | 249 / 230 | 399 / 238 |
| `single`, 1 | 1.246 / 1.411 | 2 / 0 of 12 | 419 / 276 | 393 / 272 | 359 / 313 |
| `long-haul`, 1 | 1.100 / 1.102 | 1 / 0 of 1 | 416 / 222 |  | 314 / 307 |
| `ring1`, 1 | 1.145 / 1.181 | 4 / 0 of 75 | 367 / 278 |  | 304 / 237 |
| `ring2`, 1 | 1.207 / 1.257 | 26 / 4 of 75 | 430 / 402 |  | 325 / 268 |
| `transit-failure`, 1 | 1.094 / 1.097 | 4 / 1 of 98 | 364 / 351 | 385 / 337 | 345 / 340 |
| `site-loss`, 1 | 1.122 / 1.141 | 5 / 1 of 121 | 393 / 390 | 376 / 254 | 327 / 299 |
| `celebrity`, 1 | 1.334 / 1.358 | 37 / 0 of 2583 | 400 / 320 |  | 319 / 272 |
| `herd`, 1 | 1.536 / 1.545 | 3 / 5 of 8 | 356 / 360 |  | 462 / 410 |
| `trunk`, 1 | 1.083 / 1.083 | 0 / 0 of 16 | 201 / 198 |  | 211 / 228 |

Every frame of these was decodable, before and after. The 322 ms are the slowest of 61 keyframes. `publisher-switch` is unchanged
at a cost of 1.178 / 1.187. `bursts` gets no parity for the target, and varies much between runs; decodable % of seeds 1 to 7:
98.2, 99.4, 99.3, 99.0, 99.5, 97.9, 98.5 before, and 99.7, 99.4, 98.0, 99.4, 99.2, 99.6, 99.6 after.

`steady` with seed 4 for 30 s, first run after the design was fixed: cost 1.244, 2 pairs over 350 ms, at worst 367, keyframes 258 ms.

Real relays, both versions at the same time on a machine with a load of 40 to 100 on 24 cores, before / after:

| Run | Cost | Pairs over 350 ms | Worst pair, ms | Keyframes, ms | `relay_cpu_s` |
| --- | --- | --- | --- | --- | --- |
| `single`, 60 s, seed 1 | 1.285 / 1.399 | 3 / 1 of 12 | 409 / 384 | 368 / 280 | 25.6 / 25.4 |
| `single`, 60 s, seed 2 | 1.322 / 1.453 | 2 / 0 of 12 | 420 / 276 | 400 / 271 | 30.0 / 30.1 |
| A quarter of `steady`'s streams, seed 1; harness saturated | 1.385 / 1.428 | 46 / 59 of 126 | lost / 463 | 436 / 420 | 76.7 / 78.1 |

Three further pairs of runs of a reduced `steady` starved for CPU in both versions (under 60% decodable), and show nothing.
`steady` itself has not been measured on real relays. Two simulations of it that shared one core took 4.3% and 5.7% more CPU
with the target; they have no edge workers and no system calls. Scaled to 60 s that is 5 to 7 s, or about 2% of the
[310 s](whole-job-cost.md) that the relays take.

## Open

[parity-model.md](parity-model.md) continues this entry, and settles the first point.

- `ParityPolicy` keeps its thresholds for the deadline, for long bursts and for stress; the model sizes the parity.
- Routing does not choose paths for the target.
- An edge worker coalesces writes until a frame is 400 ms old, so a busy edge can spend what the backbone saved.

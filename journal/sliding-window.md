# A sliding window, blocks and copies on one path

## Problem

A block code repairs only at the end of its block, and has at most 256 symbols. A sliding-window code sends parity continuously, each
symbol over the latest sources, so it might repair sooner and with less. A design study had predicted no gain behind long bursts.

## Method

`experiments/fixed-rate-codes.patch` puts four codes on the long hop of `long-haul` (20, 125 and 30 ms), each at a fixed ratio and with the same time from a
source to its last parity. The window is the random linear code of the [code across paths](../docs/internals/path-coding.md), of up to 255 sources; a busy channel deals its
sources to several windows, as it does to blocks. `spaced` has one parity symbol for sources that are far apart, and `copy` one late copy.

With every code each loss is also retransmitted, without parity, so that the sender need not know what the window has recovered. That adds the
loss ratio to their overhead; the model (`hybrid`) does not pay it. Cells are overhead % / decodable %.

## Real processes

`compare_loss.py --loss-percent 5 --streams 10`, one run per cell, several at a time on 4 to 6 cores. SRT 1.5.1 carries one stream with a latency of 280 ms.

| Design | Independent loss, 60 ms for the code, runs of 60 s | Bursts of 20 ms, 260 ms for the code, runs of 120 s |
| --- | --- | --- |
| Retransmission only | 19 / 47.8 | 15 / 94.8 |
| Block | 22 / 94.3, 26 / 100, 35 / 100 | 37 / 94.9, 52 / 97.7, 71 / 98.8 |
| Sliding window | 22 / 99.3, 26 / 100, 35 / 100 | 36 / 97.0, 51 / 97.9, 70 / 97.4 |
| Spaced | | 43 / 98.2, 52 / 98.5, 70 / 99.5 |
| One late copy | 120 / 95.3 | 121 / 96.7 |
| Copies as the model asks (`duplicates`) | 241 / 100 | 928 / 46.0 |
| **The model (`hybrid`)** | 27 / 100 | 62 / 98.0 |
| SRT | 10 / 16.1 | 12 / 40.3 |
| SRT with FEC 20x10, 10x5, 5x4 | 23 / 14.3, 41 / 90.6, 60 / 100 | 25 / 34.0, 44 / 35.8, 64 / 30.4 |

`duplicates` filled the link behind bursts; it now sends one late copy there (155 / 97.1, simulated). A run has about 300 bursts, of
which a handful cause all the damage, so the right column varies by about a point. SRT's median latency is 470 ms, and that of the codes 185 to 213.

## Simulated, with more samples

`link_recovery`, means of 3 to 6 seeds.

| Loss, streams | Block | Sliding window | Spaced | Copy |
| --- | --- | --- | --- | --- |
| 5% independent, 25 | 18.5 / 78.1, 22 / 98.5, 25 / 100 | 18.6 / 87.2, 22 / 99.95, 25 / 99.998 | | 65 / 67.3, 118 / 96.2 |
| 2% in bursts of 4, one | 36 / 98.1, 51 / 98.9, 68 / 99.3, 123 / 100 | 35 / 97.1, 51 / 98.0, 68 / 99.3, 123 / 99.87 | | |
| 5% in bursts of 20 ms, 10 | 38 / 97.1, 52 / 98.2, 71 / 99.4 | 38 / 96.5, 52 / 97.1, 71 / 98.6 | 41 / 97.0, 52 / 98.1, 71 / 99.3 | 69 / 92.4, 122 / 95.6 |

## Decision

Blocks stay. The window wins only with independent loss on a busy channel, by about 2 points of overhead, and there it also repairs
sooner at high ratios (p99 of 192 ms against 234). It is worse with bursts: a burst that it cannot repair leaves unknowns in
the following windows, and our parity leaves in the batch of its sources. It also needs a new wire format beside the old one, and a copy
of the decoder's rank at the sender to save the retransmissions.

Those 2 points are what `long-haul` lacks to meet both of its targets with a margin ([parity-model.md](parity-model.md#results)), so that is the case for
trying it again. Behind long bursts no code on one path reaches 99.9% at any of these ratios; that needs [several paths](../docs/internals/path-coding.md).

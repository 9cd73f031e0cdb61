# Long bursts on a busy link

## Problem

With 150 streams and 5% loss in bursts of 20 ms on `long-haul`'s long hop, 91 to 93% of the frames were decodable. A
second long hop with the same bursts lowered that to 85 to 88%. [Interleaved parity](loss-recovery.md) and one
retransmission should leave about 0.05% of the frames late; 0.3 to 0.9% were.

We had guessed that the second path's copies queue on busy links. That was wrong: without them, simulated delivery
was worse (0.42% late against 0.23%). Turning off the loss bypass, or suspecting the link 70 ms later, changed nothing.

## Causes

They come from a log of every symbol in the simulator, and of a real sender's state every 50 ms.

1. **Protection ended when it was needed.** A burst's retransmissions build a queue of over 20 ms, which turned
   interleaving off, just as the queued media lost its time for a retransmission. Retransmissions, with 0 to 20 ms of
   slack, also waited behind parity that had 70 ms or more.
2. **Keyframes in step.** One unrepaired burst interrupts all streams. Their requested keyframes raised the load from
   480 to 800 Mbit/s for 250 ms, the next burst was then not repaired either, and so on for up to 3 s. The simulator
   had hidden this, because its viewers requested no keyframe after a gap. They do now.
3. **A change in traffic looked like a change in loss.** The estimator counted bursts per datagram, but these bursts
   come per time. More traffic made a loss-free run seem improbable and erased the history; less traffic restarted
   it. The next burst then read as 11 to 37%, the link was declared lossy, and each repetition doubled its hold-down.
   In the one run in which streams had stayed on a long path for 35 s, the idle short link ended withheld with 3.6% loss,
   which fits this cause.
4. **Routing followed the noise.** One point of loss costs 24 ms on these links, and their paths differ by 5 ms.
   Streams kept moving to the slower path, where a retransmission is mostly late.

## Changes

`overlay_simulation --load-divisor 2`, 60 s, late frames in percent, mean of six seeds. For these runs the link model
drew its bursts from their own generator. Seeds still differ by a factor of five, so differences under 0.05 are weak
evidence.

| One path | Late % |
| --- | --- |
| Before | 0.36 |
| A alone: requested keyframes are paced | 0.37 |
| A to E | 0.27 |
| Without A | 0.32 |
| Without B: interleaving continues through a short queue | 0.31 |
| Without C: retransmissions precede parity | 0.32 |
| Without D: no block parity beside interleaving | 0.28 |
| Without E: every eighth block is shorter, to even out the parity rate (dropped) | 0.26 |
| A to E, and interleaving up to 72% load instead of 65% | 0.24 |

| Two paths | Late % | Path changes |
| --- | --- | --- |
| Before | 0.65 | 119 |
| The changes above, and an estimate that is weighted and tested by time | 0.31 | 89 |
| And a slower path's repair cost counts twice | 0.24 | 32 |
| And fewer than 16 long bursts are discounted | 0.27 | 46 |

The discount gains nothing here. It is there because real relays still declared a link lossy in their first seconds.

D matters on a narrower link (`link_recovery`, 20 streams on 112 Mbit/s: 0.48 to 0.29% late) but costs ten streams on
an idle one (0.047 to 0.064%), so it applies above 70% load. On that narrow link all changes together give 0.33% instead
of 0.86%, which is no better than retransmission alone (0.35%). One stream is unchanged. Ten streams were 0.043% late before and
0.052% after in one series, and 0.045 and 0.047% in another.

On real relays, side by side, A gave 94.6 against 91.2% and 94.2 against 94.0% decodable. Its price is that a viewer's picture
returns up to a second later when every stream on the link needs a keyframe.

## What remains

The final code is 0.17% late and 96.1% decodable with one path, and 0.22% and 95.4% with two (12 seeds). So the second
path still does not help, and may cost a little. A copy sent when the loss is known needs 19 ms more than the
retransmission, which has at most 20 ms to spare; with routing pinned to the faster path, two paths only equal one. And an
unused link looks clean at first, so streams often start on it. The cost should know whether a path leaves time for a
retransmission, but that is not a sum over its links.

Real relays, seeds 1 to 5: 91.9 to 95.5% decodable with one path (mean 93.8) and 91.7 to 97.9% with two (94.7). With a
load average over 40 on 32 cores they gave 85 to 96% and 86 to 93%, and three of nine runs broke a promise.

The stalls of such runs had two causes. Those of 1.9 to 2.3 s were single streams in runs with `overload` gaps, so probably shed.
Those of 1.0 to 1.7 s were `slow_viewer` gaps, also in runs whose load generator was never 100 ms late. We traced one starved run: in all
six episodes with such a gap, the buffer of a socket with dozens of subscriptions had been full for only 5 to 46 ms. The edge took any short write for
congestion. A repaired frame is about 450 ms old, so it expired meanwhile, and its viewer waited for the next keyframe. Now a full socket counts as congested only after 100 ms.

The real relays of 0.4.0 decoded less than those of 0.3.1 (72-89% against 80-90%). The links are not the cause: `link_recovery --modes hybrid --burst-ms 20 --streams 150 --duration-s 45` gives 94.0-97.3% with 0.5.0 and
94.0-97.9% with 0.3.1 over seeds 1 to 6, with means of 95.7 and 96.2%. The path takes 175 ms, a retransmission 250 ms more and the burst 20, so a second one cannot arrive, and the first leaves a phone under 50 ms.

Parity that yields to all new media was no better than C. Blocks of two or four sources were no better than three.

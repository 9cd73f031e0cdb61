# WHEP behind a phone's link

## Problem

The edge sent each frame as one burst, and one retransmission for each NACK. In Chromium that was enough near the source (0.0% broken frames at `4g`,
0.5% at `weak-4g`), but 73-85% were broken at `weak-4g` behind 180 ms of backbone. Audio lost the link's 1 or 3%, since browsers
send no NACK for it. At 2.5 Mbit/s no picture was decoded and 15% of the audio was lost.

## What browsers accept

From their offers, and then from their statistics. Chromium 156: transport-cc on both tracks, RTX, `flexfec-03`, ULPFEC in RED, and RED for Opus.
Firefox ESR 153: the same without FlexFEC and audio RED, and no H.264 until the OpenH264 plugin is installed; we built that from source.
We did not try ULPFEC. It shares the video's sequence numbers, so with H.264 and NACK each lost parity packet is a hole that blocks decoding until it is itself retransmitted.

A repeated audio packet keeps its bytes, so the SRTP nonce is safe, it works in both browsers, and RED is not needed. Video goes as RTX, because a retransmission needs a transport-wide number of its own.

## Repair

Simulated with a receiver modeled on libwebrtc, four runs of 120 s, keyframes of 68-112 KB; decodable percent / overhead percent.

| Step | `4g`, frame age 300 ms | `4g`, 350 ms | `weak-4g`, 180 ms | `weak-4g`, 230 ms |
| --- | --- | --- | --- | --- |
| Pacing, loss reports, and copies in the last round | 100 / 9 | 66 / 9 | 60 / 17 | 9 / 16 |
| Parity at once where no round trip is left | 100 / 11 | 97 / 49 | 81 / 21 | 68 / 29 |
| Parity at the last useful time, for unconfirmed packets | 100 / 28 | 100 / 49 | 92 / 31 | 57 / 59 |
| A repair takes the round trip plus 50 ms, not 25 | not run | not run | 97 / 32 | 58 / 59 |
| As landed: 20 ms of margin, the shared controller | 100 / 42 | 100 / 62 | 96 / 46 | 57 / 63 |

**Wrong guess.** One remaining round trip looked sufficient. But 3% of NACKs are lost too, and 150 packets of a keyframe depended on one each.
Deciding late needs no such guess. Its price is overhead where reports, 50 ms apart, come just too late: at `4g` and 300 ms it spends 42% for nothing.
A margin of 0 halves that, and costs 8 points at `weak-4g`; we kept the margin. A keyframe of 112 KB needs 160 ms at 6 Mbit/s and its parity 55, so with
70 ms of delay and jitter no XOR code delivers it from an age of 230 ms.

Sending audio twice when no report can come in time raised it from 97.1 to 99.9% at `weak-4g` and 300 ms.

## One congestion controller

The first estimator took the median rate of packet trains, paced in bursts of 4 ms and held the queue at 45 ms. The native transport's controller gets the same input, so we ran both:

| | Own estimator | Shared controller |
| --- | --- | --- |
| `4g` at ages up to 300 ms; at 350 ms | 100%; 97.5% | 100%; 99.6% |
| `weak-4g` at 180 and 230 ms | 95 and 47% | 95 and 59% |
| Bursts of 4 packets at 2%; stalls of 150 ms (180 ms) | 99.2; 99.2% | 99.0; 99.6% |
| `4g` with a queue of 20 ms at 230 ms; queue drops in 480 s | 100%; 590 | 95.4%; 7,200 |

Only the shallow queue differs, through the shared pacer's bursts of 18 ms. We kept one controller, and the first estimator is in
`experiments/whep-train-estimator.patch`. The pacing test's bound on drops went from 150 to 600 with it; unpaced, we calculate 1,200.
Holding the queue at 45 ms on top of its window changed nothing, and was removed.

## A downlink below the bitrate

Audio went from 85 to 99.9-100% at 2.5 Mbit/s. Video of one rendition stays nearly all broken, and must: a keyframe of 97 KB takes 340 ms there, and each later
frame falls 8 ms further behind. Reserving a whole round trip for its repair admitted no keyframe at all; the estimate now reserves 35% of one.

## The co-host's buffer

A playout delay of 0 took the median from send to display from 414 to 82 ms. Chromium's audio buffer still reported 245 ms. We blamed the late repairs, and then
lip sync, and withheld the audio's sender reports: no change. Its target was 57 ms all along; it cannot shorten white noise, our test signal, to drain the backlog of
the join. With a tone it reports 105 ms. The duplicates stayed, because they keep late packets out of that target; their own gain was not measured.

## Cost

500 viewers on one worker: 1,479 per core before, 1,381 now for viewers without feedback (three runs each), and 926 against 1,437 for viewers that report
20 times a second as browsers do (one run). Memory rose from 69 to 90 KB. The profile is flat, with half in the kernel and 32% in our code, mostly cache misses on per-packet state.

Four Chromium processes on two cores showed a risk: a starved receiver stamps arrivals late, the edge takes that for a slow path, and one pair of viewers lost 47% of frames.

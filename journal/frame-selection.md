# Choosing the frames that a downlink can deliver

## Problem

At 80% of the bitrate, native viewers decoded 12 to 25% of the video, TCP viewers lost 39 to 81% of the audio, and HTTP-FLV frames
arrived up to 6.5 s late. The edge noticed congestion only when the socket held unsent bytes for 100 ms, by which time the network's
queue was full too, and then skipped everything, audio included, up to the next keyframe.

## Design

Each transport gives `collect_output` a `DownlinkEstimate`, and `DownlinkBudget` predicts each frame's arrival. A wrong drop costs a
whole group of pictures, so a rate that is only a lower bound drops nothing, and margins apply only where the rate is below the
bitrate: there the queue can only grow, and stopping 100 ms early costs a few frames.

## The rate of a TCP connection

- BBR's rate and `tcpi_delivery_rate` were rejected without a trial. A sender that is limited by its media never lowers BBR's
  maximum, and after a fall from 12 to 2.5 Mbit/s the old window takes about 2 s of excess before the sender is limited by it.
- The meter instead compares acknowledgements with the times of its writes. Bytes that were due before an interval and are still
  unacknowledged after it prove that the path was full throughout.
- The first version let every other interval raise the estimate. Bunched acknowledgements ratcheted a 1 Mbit/s path to 1.39, which
  enlarged the probes and made keyframes late. Lower bounds now discount two packets and 10 ms. Together with the omission of probes where
  keyframes are as large, and a faster fall after 200 ms of a full path, the lowest rendition at 1 Mbit/s and 1% loss went from 84-91% to
  97% decodable, and its overhead from 47% to 18%. These three were not measured apart.
- The capacity expired after 10 s on a 0.3 Mbit/s path, because a probe there is too short for a rate sample; the next keyframe then
  took 2 s. A unit test found it. Any late acknowledgement now renews the capacity.

## Restarting BBR

Losses recurred every 10 s, and traces showed a window of four packets at those times: BBR's PROBE_RTT, which congestion-control.md
had suspected. It is skipped only for a connection that is idle, and one with audio never is. Selecting Reno and then BBR again resets
the 10 s timer and keeps the window. It also returns BBR to its start-up gain, whose share of the effect is unknown. One pair of 60 s
runs with five native TCP viewers per cell; decodable video / audio on time, in percent:

| Profile | Without | With |
| --- | --- | --- |
| `4g` | 99.6 / 100 | 100 / 100 |
| `weak-4g` | 62.3 / 97.9 | 85.1 / 99.4 |
| `4g` at 2.5 Mbit/s | 1.8 / 99.4 | 2.2 / 99.8 |
| The same with renditions | 99.3 / 99.9 | 100 / 100 |

The sender never exceeds its media rate and its probes, and withholds video as soon as a shared queue grows, so it should take no more
than before from a competing flow. That was not measured.

## Transports that drop frames themselves

With TCP's margins, QUIC viewers on `weak-4g` lost frames that would have arrived. Without any margin, audio at 80% fell from 99.99% after
the join to 99.5%, since it waited behind keyframes that were then dropped. The margin now applies only below 85% of the bitrate.

What remained was the first keyframe, sent before any measurement, which cost a slow viewer 13 to 16 audio frames. QUIC viewers get one probe
while they wait for it. TCP viewers do not: their padding would delay that keyframe, and FLV has no tag before its header.

## The bound without renditions

At 2.5 Mbit/s, a keyframe of 87 KB takes 300 ms, and the backbone, the path and the client's clock bound about 85 ms more. The queue then
grows by a third of the elapsed time, so about ten more frames of 60 fit, with no margin for audio. Keeping the audio therefore costs video:
2 to 11% remain, against 12 to 25% before. Disposable frames help a lot (67-70% against 19% in the same run), and renditions solve it.

## Cost

`TCP_INFO` and the meter took about 12% of a worker's samples on `hot-110ms` at one read per 100 ms, where the previous ioctl took 8.6%. The
interval of a path without a queue is therefore 150 ms. Four alternating runs at 100 ms on a machine with a load of 50 could not resolve a
difference: 4,956 (4,651-6,375) viewers per core against 5,464 (5,194-5,797) before on `hot-110ms`, and 2,627 (2,051-2,963) against 2,256
(2,000-2,857) on `long-tail-110ms`. At 150 ms, on reserved cores, `hot-110ms` gave 5,162 (4,938-5,405) against 5,246 (5,063-5,369).
A viewer takes 0.4 KB more memory.

Four last-mile runs on that machine's shared cores were discarded: the two with the testbed reported a saturated harness, and the
two HTTP-FLV comparisons ran beside them.

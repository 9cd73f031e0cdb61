# Fast start

**Problem.** A viewer starts at a keyframe that is within the deadline. With a publisher that ignores
keyframe requests, as every RTMP encoder does, the median join takes 650 ms. With one that honors
them, a popular stream is asked twice a second, and all its viewers pay for the extra keyframes.

## Options

| Option | Verdict |
| --- | --- |
| Present the cached group of pictures, as most servers do | Breaks the deadline promise: the viewer starts up to 2 s behind. |
| Send it as decode-only data, cached per edge worker from a stream's first request on | Chosen. Streams without such viewers pay nothing. |
| Cache it for every watched stream | Holds 2 s of video per stream instead of 0.475 s, also where nobody uses it. Not built. |
| Cache it per node, not per worker | One worker per node approximates it: 1,040 misses in 3,271 joins, against 1,198 with eight workers (one run each, on a saturated machine). The generator uses few connections, so this understates the difference. Not built. |
| Fetch it from the ingest node | The only way to help a site's first viewer, but it sends expired media over links whose queues are ordered by deadline. Not built. |

## Measurements

The `steady` topology with 50 streams at 400 to 800 kbit/s and 750 viewers (Zipf 1.3, a new stream
every 10 s on average), 30 s, `fast_start` on or off in `[[viewers]]`. The variants ran side by side.
Ranges over seeds 1 to 3; every frame was on time and decodable.

| Keyframe requests | Fast start | Join p50, ms | Join p95, ms | Egress, Gbit/s |
| --- | --- | --- | --- | --- |
| Ignored | Off | 652 to 673 | 1,560 to 1,597 | 0.305 to 0.345 |
| Ignored | On | 1.4 to 2.0 | 1,272 to 1,433 | not measured with the bursts |
| Honored | Off | 2.4 to 6.2 | 299 to 331 | 0.421 to 0.480 |
| Honored | On | 1.3 to 1.9 | 274 to 302 | 0.378 to 0.428 |

- The median join falls to the time of the burst, which on loopback is 1 to 2 ms. On a 20 Mbit/s
  downlink, one second of a 3 Mbit/s stream takes 150 ms.
- The 95th percentile hardly moves: about a third of these joins are a worker's first for the stream.
- Unexpectedly, total egress *falls* by 10% when publishers honor requests, because the keyframes that joins
  no longer request cost more than the bursts. The first measurement overstated this (16 to 18%): the
  report did not yet count decode-only bytes.

It is off by default because the application must decode without presenting, and because a slow
downlink turns the burst into a gap.

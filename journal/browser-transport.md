# WebTransport in the browser player

Runs: `benchmarks/compare_last_mile.py zephyr/webtransport zephyr/native --profile weak-4g --backbone-delay-ms 100`, 30 s, four cores of
a busy machine, with the first version of the last-mile sender. They are single runs; one lost keyframe is 6.7%.

## The HTTP/3 layer

The session needs only datagrams, and tokens travel inside it. So the edge sends its settings, answers the first request with a
constant `:status 200`, and decodes no field section. That avoids a QPACK decoder and a parser to fuzz. Chromium 156 and Firefox 153 both
connected at the first attempt, with the certificate pinned by the hash from the WebSocket.

## When to move

| Option | Result |
| --- | --- |
| Hold the subscription for two round trips and 60 ms, then use the WebSocket | The handshake takes three round trips or more, so the wait was lost in 3 of 3 runs. A longer wait adds 240 ms to every 4G join. |
| Subscribe on both, and drop the WebSocket at the first frame by WebTransport | Doubles the traffic on a link that has no room for it. The new session dropped a group of pictures, and on `weak-4g` the WebSocket stalled four times before it had a frame to resume from. |
| **Subscribe on the WebSocket at once; at the first answer by WebTransport, close it and resume** | Chosen, and half the code. It can cost a keyframe that is in flight at that moment. |

## A worker

With the session on the page's thread, 39% of the video was broken in Chromium and 80% in Firefox, against 3-6% for the native library.
Without decoding and drawing, Chromium had 3%. Software drawing blocks the thread for about 10 ms per picture, which shifts the arrival times
in the feedback, and the edge reads that as a queue. In a worker: 24% beside 9% native in Chromium, and 0% beside 3% in Firefox.

## Wrong guesses

The tunnel first failed because its token was a view of a buffer that the worker had transferred to the page. The first
tunnel rule watched only the downlink, so it missed a blocked uplink; an unanswered control message now counts too.

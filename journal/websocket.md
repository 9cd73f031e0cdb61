# The native protocol over WebSocket

## Problem

Browsers need a transport that keeps `order` and `deadline` in the client. The design study measured
under 10 ms added by WebSocket with WebCodecs, and 255-365 ms by HTTP-FLV with mpegts.js, which does not
fit a 500 ms budget on a 190 ms path.

## Framing

Beast's WebSocket stream owns the socket and a write queue. The edge keeps frames in their stream until
the socket is writable and checks the deadline at the write, so that queue would defeat both. We did not
build that variant. The server's framing is about 110 lines; the tests and the benchmark use Beast and
Chromium as independent clients.

A server's frames are unmasked, so a viewer adds 2 to 10 bytes before the shared payload. A client's
bytes go to the native session as they are unmasked, so no message is reassembled twice and a declared
length reserves nothing.

One stream, 2,000 viewers, `edge.write_delay_ms = 100`, three runs of 5 s each, one protocol after the
other, on a machine with a load average near 45 on 32 cores:

| Protocol | Viewers per core, median (range) | KB per viewer |
| --- | --- | --- |
| RTMP | 5,464 (5,000-5,525) | 1.7 |
| Native | 4,444 (4,348-5,348) | 1.8 |
| WebSocket | 4,525 (4,348-4,808) | 2.1 |

WebSocket costs no more than native. Both were 17-19% below RTMP here; they answer a ping each second,
but we did not isolate that. The native runs also missed 1.7% of frames in their worst run.

## The browser client

- Debian has `esbuild` but no Protocol Buffers runtime for JavaScript, and `make` may use only Debian's
  packages. The viewer's nine messages need about 80 lines of codec, tested against real relays.
- Silence is counted in timer ticks, not read from the clock, so that a blocked page does not blame
  its edge. Pings also follow received messages, because hidden tabs have their timers throttled.
- The idle ping came after 100 ms at first. A loaded edge writes every 100-135 ms, and the same
  mistake had doubled the cost of native viewers, so it is 150 ms.

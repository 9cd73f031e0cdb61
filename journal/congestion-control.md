# Congestion control of client connections

## Problem

Client sockets used the host's default, which is CUBIC on Debian. At 60 ms and 1% loss a viewer got 1 to 6% of the
frames. The development machines default to BBR, which hid this.

## Measurement

`tests/e2e/benchmark_congestion_control.py`: one relay, one 3 Mbit/s stream with keyframes of 90 to 100 KB every 2 s, and
HTTP-FLV viewers behind TUN shapers with 250 ms queues. All algorithms ran at the same time, selected by each viewer's route:
three runs of 45 s with two viewers per cell, on Linux 7.3 beside other work. Cells are the range of the percentage of frames that
were decodable within 500 ms / within 200 ms. The second budget is about what a distant site has left.

| Profile: round trip, jitter, loss, rate | CUBIC | Reno | BBR |
| --- | --- | --- | --- |
| clean: 40 ms, 0, 0, 30 Mbit/s | 100 / 100 | 100 / 100 | 100 / 100 |
| wifi: 20 ms, 3 ms, 0.1%, 30 Mbit/s | 100 / 100 | 100 / 100 | 100 / 84-100 |
| 4g: 60 ms, 10 ms, 1%, 12 Mbit/s | 15-30 / 0 | 16-38 / 0 | 95-100 / 25-78 |
| weak-4g: 100 ms, 20 ms, 3%, 6 Mbit/s | 0 / 0 | 0 / 0 | 84-97 / 0 |

## Decision

BBR. It loses about 5 points on average on wifi with a short budget, and gains 70 to 90 on cellular links. The likely cause of the loss,
not verified, is its PROBE_RTT phase, which holds four packets in flight for 200 ms.

Starting with CUBIC and switching at the first retransmission was not built: wifi has retransmissions too, so it would
need a loss threshold and a `TCP_INFO` poll per connection, and a phone would first lose its initial keyframe. Westwood and Illinois
are not in the test kernel. The real remedy for short budgets is a datagram transport.

The listener selects the algorithm, and accepted sockets inherit it at no cost. An unprivileged process can
select only a loaded and allowed algorithm, so the package loads the module and extends the allowed list.
`CAP_NET_ADMIN` would do the same, but lets a compromised relay change the host's routes and firewall.

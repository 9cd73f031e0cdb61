# Load generator

**Problem.** Scenarios need up to 100,000 clients and 25 Gbit/s beside the relays on one machine,
or a million clients over hundreds of machines that do not talk to each other. Every byte must be
verified, and a generator that falls behind must not look like a relay that misses deadlines.

## Decisions

- **The real client library**, not a lighter imitation: failover, backfill and the last deadline
  check are part of the promises. Up to 64 streams share a connection, which is what makes the rate
  affordable. Publishers, viewers, stalled viewers and replays use separate connections, or a paused
  socket or a 1 MB segment would delay unrelated clients. The cost: a run exercises the edge's
  per-connection work 64 times less than real viewers do, so viewers per core come from the edge
  benchmark and never from a scenario.
- **One SplitMix64 sequence per client**, seeded by the scenario's seed and the client's number. Each
  machine draws every client's first edge and keeps its own. One shared generator would have made a
  viewer's later streams depend on thread timing.
- **Payloads verify themselves.** The first idea was "bytes are a function of stream, epoch and
  sequence". It fails for a network switch with `old_session = "sending"`: one frame goes to two
  sessions under different sequence numbers, and recording needs its bytes to be equal in both. A
  payload therefore lists `(attempt, sequence)` for every open session, and the rest is a slice of a
  65,521-byte pattern chosen by a hash of that list. Verification is one `memcmp` against the L2 cache.
- **No uplink allowance.** By default a publisher's frame may spend 150 ms in the uplink before that
  counts against the deadline. The checker measures from the send, so the generator sets it to 0.
- **Requested keyframes add to the bitrate.** A real encoder's rate control would absorb part of
  them; this errs toward more load.

## Detecting saturation

The first detector had two limits: a task more than 100 ms late, and an event loop that was never
idle for 250 ms. The second was a wrong guess. It reported "a backlog for 1,266 ms" in a
`publisher-switch` run whose worst task delay was 168 ms: a loaded loop reads larger batches and can
stay busy indefinitely with nothing waiting. It existed because one read per socket and iteration
could let a socket fall behind while timers ran on time. The transport now empties a readable socket
in each iteration, so task delay alone bounds how long input waited.

## Capacity

Two sites of two nodes, 200 streams, Zipf viewers, 20 s; 32 AMD EPYC cores at a load average of about
34 from other work. One run each. CPU is that of the generator's threads over 10 s.

| Workload | Frames/s | Gbit/s | Generator cores (user + system) | Peak memory | On time |
| --- | --- | --- | --- | --- | --- |
| 8,400 viewers at 3 Mbit/s | 252,000 | 25 | 1.1 + 1.4 | 130 MB | 1.000000 |
| 100,000 viewers at 250 kbit/s | 3,000,000 | 25 | 5.7 + 2.2 | 411 MB | 1.000000 |

The second run was flagged as saturated by one task delay of 135 ms, although its 16 threads were
half idle on average; the machine was oversubscribed. Per frame the generator costs about 2.6 µs, so
it was not optimized further.

## A connection for each client

`--connection-per-client` and `--tls-certificate` are options, so that any scenario file runs unchanged. One run
each of `steady` with a fifth of its clients, for 16 s, on a machine with a load average of 50 to 90:

| Connections | Count | Relay CPU | Each load thread |
| --- | --- | --- | --- |
| Shared | 41 | 32.8 s | 0.18 cores |
| One per client | 800 | 34.8 s | 0.27 cores |
| One per client, TLS | 800 | 37.6 s | 0.46 cores |

The last two runs were inconclusive, with a load thread 108 and 165 ms late.

## Phones as the default

The shared connection hid the cost that matters: `steady` gave 4 Gbit/s per relay core on it, and lightly loaded relays with phones 0.84. So
each client now connects as a phone does. Scenarios with over 5,000 clients still share: at about 450 phones per core,
the load generator would take more than a third of a 32-core machine. The limit is a property of the scenario and not of the machine, so that a file means one workload everywhere.

A whole client library costs the load generator 2.3 times what its viewer costs the edge (1.4 cores against 0.62 for 600 viewers): 39% kernel, 11% GnuTLS,
and about 12% for its 100 timer ticks per second. The edge benchmark therefore has viewers of its own (`session_viewers.cpp`), which run the
library's `MediaSession` on one epoll set with the edge's cipher. They verify every byte, and they can discard single datagrams, which
nothing on loopback can do to a segmented send. They neither probe nor fail over, so `hot-110ms-phones` checks their figure with whole libraries.

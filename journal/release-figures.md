# Measuring release 0.4.0

## Problem

The manual's figures came from three versions, and most had used shared TCP connections in place of phones. We measured them again on late builds of 0.4.0, and deleted the rest.
The phone, whole-job, join and edge-failover figures are of `76c8c349`; transit, publishers and requests for recordings of `4d5f7bce`; the other scenarios, TCP viewers, registrars and peers behind the last mile of `40033c75`, which precedes the changes to the send path and the catch-up.

Deleted without a new measurement: the run of 10,000 simulator seeds, the runs on four and six machines, routing policies in the simulator, overload of six relays on one CPU, `trunk.toml`, `steady_capacity.py`,
16 workers, phones on veth, Firefox and SRS behind the last mile, and WHEP's `low_delay`. Git has their tables, and the programs remain.

## Beside 0.3.1

Alternating runs on 32-core EPYC VMs; medians of three unless stated.

| Figure | 0.3.1 | 0.4.0 |
| --- | --- | --- |
| `udp-hot`; `udp-loss`; `udp-long-tail`, viewers per core | 1,220; 1,176; 933 | 1,887; 1,987; 1,684 |
| `udp-recorded`; `udp-swipes` | 702; 746 | 939; 1,026 |
| `web-transport`; `hot-110ms-whep` | 640; 1,112 | 909; 1,212 |
| `phones`; `light`, Gbit/s per core | 2.04; 0.95 | 2.91; 1.37 |
| `light`, the worst decodable share | 99.999% | **99.987%** |
| 60 SRT publishers; WHIP; RTMP, percent of a core | 46; 37; 8.5 | 14; 39; 8.7 |
| RTMP long tail, viewers per core, in series of three and five runs; KB per viewer | 2,353 and 2,532; 60 | **2,051 and 2,410; 135** |
| RTMP, one stream | 6,061 | 6,557 |
| HTTP-FLV over TLS, admitted of 1,000 in 10 s | 903 | **660** |
| Transit with recorded streams on veth; loopback, Gbit/s per core | 2.32; 3.01 | **2.06; 2.68** |
| The hub at 14 Gbit/s, cores | 5.4 | 5.4 |
| `recording.toml`: relay CPU, s; `ack_ms_p99`, s | 52-58; 3-9 | **64-69**; 3-12 |
| Bursts of 20 ms, 150 streams, decodable: phones; shared TCP (simultaneous) | 80-90%; 93-97% | **72-89%; 87-95%** |
| `weak-4g` behind 180 ms, broken: native; WHEP (simultaneous) | 0-1.7%; 5-10% | **1.7-2.9%**; 0-25% |
| `herd`, seed 2, one pair on a contended host: on time; longest stall | 0.931; 6.8 s | 0.996; 1.0 s |

[The cost of a phone](phone-cost.md#second-series-of-steps) explains the RTMP and transit rows, by the cached group of pictures and by the catalog. The other bold rows have no established cause.

## What went wrong

- The host's other tenants took from under 1% to half of the CPU time that a VM asked for, changing by the minute. `herd` needs the whole machine, and never got it.
- Scenarios that had run beside others on TCP saturate the load generator with phones: `steady` on 24 cores, `celebrity` on 20, and `overload.py` on 6.
- `compare_uplink.py` no longer started, because it lacked an option that a shared class had gained.
- The first guess for Janus was a WHEP offer, but version 1.1 makes the offer itself. The adapter answers it with the viewer's credentials. MediaMTX refuses an offer without PCMU for a stream without audio.

## Earlier measurements that explain a design

These are of releases up to 0.3.1.

### The shaper beside a real network

This uses the topology of `last-mile.toml` with a 3 Mbit/s source at `cgk`. The relays ran on a 4-core VM, and each of eight
viewers on a VM of its own; the network between the VMs applied the profile's round trip, jitter, loss and rate, with its own queues. Each figure is the percent of video
frames that were on time and decodable, for two viewers in one run of 120 s. No frame was late.

| Profile and transport | `bkk`, shaper | `bkk`, separate machines | `gru`, shaper | `gru`, separate machines |
| --- | --- | --- | --- | --- |
| `4g`, QUIC | 100 | 100 | 100 | 100 |
| `weak-4g`, QUIC | 100 | 100 | 77.3 | 77.7 |
| `4g`, TCP | 100 | 100 | 97.8 | 92.7 |
| `weak-4g`, TCP | 90.4 | 54.5 | 1.0 | 0.6 |

The QUIC figures agree, and their p99 latencies differ by at most 13 ms. TCP did better behind the shaper wherever it lost frames.

### Ingest and egress on one relay

Transit does not pass the control
thread, but ingest and egress do. These are single runs of `scenarios/trunk.toml` on a 32-core AMD EPYC VM, with all publishers
at one site for ingest, and with `bitrate_kbps = [100, 200]` for the small streams:

| Load on one relay | Control thread | Result |
| --- | --- | --- |
| Ingest of 1,000 streams, 3 Gbit/s | 61%, including the shards and workers | No lease lapsed; end-to-end p99 13 ms |
| Ingest of 2,000 streams, 6 Gbit/s | 36%; the shards and workers have threads | The same |
| Egress of 3,000 streams, 9 Gbit/s | 13% | Every frame decodable |
| Egress of 20,000 small streams, 600,000 frames per second | 31% | The same |

Egress costs the control thread time for each frame, not for each byte. By extrapolation it saturates near 60,000
streams of 30 frames per second.

### Stream affinity

`zephyr run scenarios/affinity.toml` has 12 nodes per site and Zipf 1.0. Its clients choose with the relay's code. One run each, on 4 cores:

| | With affinity | Random nodes |
| --- | --- | --- |
| `in_site_copy_ratio` | 0.026 | 1.95 |
| Busiest node over the mean | 1.19 | 1.18 |
| `link_cost_ratio` | 1.187 | 1.188 |
| Join p50, p95 | 38, 222 ms | 101, 290 ms |
| Stall when an owner dies | 390 ms | 302 ms |

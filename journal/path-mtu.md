# Path MTU

## Problem

At an MTU of 1,420 no frame crossed a link, while `/healthz` answered 200. Reports are small and left alone, so
the channel stayed up. Data left in GSO batches of 1,400-byte datagrams, which the kernel refuses instead of
fragmenting, and the socket counted and dropped them. In network namespaces joined by a router, the release failed
at 1,420, at 1,280 with ICMP and fragments dropped (IPv4 and IPv6), and on a socket for which the kernel refuses GSO.

## Options

| Option | Result |
| --- | --- |
| Send refused batches one by one, and let the kernel fragment | Needed anyway for IPsec and devices without checksum offload. Not enough (reasoned): it needs ICMP and fragments to pass, and doubles the packets and the loss. |
| Always send 1,232 bytes | 14% more datagrams on every ordinary link (calculated). |
| Ask the kernel for the path MTU | Blind where ICMP is dropped. |
| Discovery from the channel's own acknowledgements, as in RFC 8899 | Chosen. One mechanism covers a small interface, a small hop, a black hole and a change, and its state is per session. |

There are only two sizes. A search would save about 0.5% of the bytes on WireGuard (calculated).

## Old receivers

A receiver finds a packet's first symbol as `offset / 1364 + 1` symbols earlier, so smaller symbols at first seemed to
need a format change and a capability flag. They do not. With continuations of 1,196 bytes the formula holds as long
as the first record has 168 bytes for every continuation but the last. The sender pads the symbol when it has less
room, which covers packets of up to 10,763 bytes. So `forwarding.max_fragment_bytes` now ends at 10,000.
A probe is a parity datagram of block 0, which the release acknowledges and ignores. A released relay therefore
receives video at an MTU of 1,280; it still cannot send any.

A lost symbol that no longer fits cannot be cut again, because the receiver counts a packet's bytes. Its packets are
queued again as a whole. The layers above drop duplicates already, for local repair.

## A router drops a GSO batch as a whole

A report normally ends a batch of data. A Linux router behind a veth device sees that batch as one packet and drops
it, report included, so a busy channel sees a failure and not a black hole. A report therefore precedes the data while the
channel is not up, and precedes each probe.

## Measurements

Simulated link without an alternate path, packets of 6,250 bytes, MTU falling to 1,328 without notice. Longest stall in ms:

| Round trip | 3 Mbit/s | 100 Mbit/s | 3 Mbit/s, whole batches dropped | 100 Mbit/s, whole batches dropped |
| --- | --- | --- | --- | --- |
| 2 ms | 123 | 30 | 205 | 142 |
| 40 ms | 161 | 65 | 224 | 219 |
| 200 ms | 338 | 228 | 554 | 552 |
| 350 ms | 495 | 376 | 693 | 726 |

No packet missed its deadline at 2 and 40 ms, and none arrived twice. At 1,232 bytes, IP bytes are 1.062 times the
packets' bytes. At MTU 1,500 the cost is one probe per session, and up to six after an outage or two consecutive losses.
Transit on loopback (`compare_transit.py`, 200 streams, four alternating runs on a busy machine) gave 2.90 Gbit/s per core
(2.69-4.25) for the release and 3.05 (2.69-3.95) afterwards: no difference within that noise.

## WHEP and SRT

WHEP video packets have at most 1,208 bytes and already passed at 1,280; only the GSO fallback was missing.

An SRT caller chooses its packet size: 1,360 bytes of IP by default. Its kernel fragments them once ICMP arrives.
A listener can negotiate a smaller MSS, but ffmpeg keeps its messages of 1,316 bytes, so libsrt sends each as two packets,
on every path. The listener's MSS therefore stays at 1,500, and a caller behind a black hole must send smaller packets.
A caller that set `mss=1280` itself published nothing, because the relay took the second packet's sequence number for a loss.

## TCP

A TCP viewer behind a black hole stalls too. `TCP_MAXSEG` would shrink the segments of every connection, so the package sets
`net.ipv4.tcp_mtu_probing = 1`, which acts only after retransmission timeouts, and only on what the relay sends.

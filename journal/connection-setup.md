# Connecting on ordinary networks

Each fault was reproduced on the release in network namespaces (`tests/e2e/test_multihomed_hosts.py`, `test_last_mile.py`).

## The connect timeout had two jobs

400 ms, doubled after each failure, both moved a client past a dead edge and limited the TCP and TLS handshakes. TLS needs
two round trips, so the first connection failed from 200 ms on.

| Option | Verdict |
| --- | --- |
| A timeout per handshake | Fails again from 400 ms of round trip, and behind a TCP proxy. |
| A longer timeout | Delays every join whose first edge is dead. |
| Probe other edges after 400 ms, without ending the attempt | Chosen. The selector already probed this way after a failure. The timeout is now 2.5 s, and the doubling is gone. |

At 600 ms of round trip the connection succeeds, but the viewer got no frame in 30 s. It bounds a frame's age by the whole
round trip, so none is provably within 500 ms.

## Source addresses

A wildcard UDP socket replies from the route's primary address, which ICE agents, SRT callers and stateful firewalls reject.
WebRTC and the backbone now pass the request's `IP_PKTINFO` back. For the backbone, taking the node's own topology address
was rejected: behind NAT it is not local, and a host name may resolve to 127.0.1.1.

libsrt 1.5.1 has no `IP_PKTINFO`, so it gets one socket per local address. Binding all addresses at startup would miss
addresses that appear later, and each socket costs two threads and 100 wake-ups per second. A socket is therefore bound when the
wildcard socket receives the first datagram for its address. That datagram is lost, so one caller per address waits 250 ms.

## ICE candidates

The list was cut to eight in reverse interface order, so container bridges displaced the real interface. It is now ranked.
The local address of the HTTP connection looked like the best first candidate, but behind a proxy or load balancer it is
the private address that must stay hidden. An address in the `Host` header is one that the requester already knows.

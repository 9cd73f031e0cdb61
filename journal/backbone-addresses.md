# Backbone addresses

## Problem

A relay resolved its own `backbone_address` to choose its socket's interface and family, and resolved its
peers once per reload, taking the first address. In network namespaces with a hosts file per node, 0.2.0
never linked when its own name was 127.0.1.1, when one node was IPv4 and the other IPv6, or when a peer
listened only at its second address. A lookup that failed during a reload ended a working link.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Own name resolves to loopback | Except 127.0.1.1; or never resolve the own name | Never resolve it. Other hosts files map the name to 127.0.0.1, and a reload no longer depends on that lookup. |
| Both families | Two sockets; or one dual-stack socket | One. Linux takes a `sockaddr_in` on it, and a channel is identified by the datagram's header, not by its source. |
| Why a peer is unreachable | Count send errors; or `connect` a UDP socket | `connect`. It sends nothing, names the peer, and also selects among a name's addresses. |
| Lookups | The control thread; `getaddrinfo_a`; or a detached thread | A detached thread. On the control thread a silent name server blocks `/healthz` and signals, and a joined thread delays the exit. |

The first version still resolved names in the constructor. With a silent name server that blocks the start
for the resolver's timeout, once per peer, so names now take the same path as a retry.

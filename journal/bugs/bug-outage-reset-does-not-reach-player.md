# The reset after a downlink outage did not reach the player

Found by independent testing of the live path, as two regressions of [the reset](bug-flv-viewer-gets-late-frames.md). ffmpeg and curl hung after an outage of 22 s on a routed downlink,
and after one of 2 s behind a Linux NAT. With 0.4.0 they resumed in both cases, with late frames.

## A long outage: fixed

**Cause.** The kernel's backoff sent the last SYN about 19 s after the reset. The next was due after the edge's timeout of 30 s.

**Fix.** The edge restarts the connection attempt every 0.9 s until that timeout. `TCP_RTO_MAX_MS` would also limit the backoff, but needs Linux 6.15.

**Cost.** Up to 34 SYNs for a viewer that has vanished, instead of 9.

**Test.** `test_outage_beyond_the_syn_backoff_closes_the_viewer`.

## A NAT: fixed for outages of up to 6 s

**Cause.** The first RST closes the NAT's mapping, and is lost on the link behind it. The NAT forwards none of the following SYNs.

**Fix.** The edge sets the socket's hop limit to 1, so the first router discards the retransmissions and the mapping stays. It sends the reset when the peer is heard again, or after 5 s.
A peer whose handshake has passed no router has no NAT, and would get those retransmissions, so it is reset at once.
A stop [waits](bug-exit-loses-the-outage-reset.md) for such a connection within its timeouts, and the exit resets a muted one. Independent testing had found players that hung because the relay exited first.

| Option | Result |
| --- | --- |
| Suppress the first RST, so that the mapping survives | Measured, by dropping it at the router ahead of connection tracking. Linux classified all 14 SYNs as invalid on the established mapping, forwarded none, and both players hung. |
| Repeat the RST, or probe with an empty segment | Not built. A socket sends one RST, and no keepalive while bytes are in flight. More needs a raw socket or `TCP_REPAIR`, and so a capability with which a compromised relay could read and forge its host's traffic. |
| Keep the connection, drop its input with a socket filter, and reset when the peer answers | Not built. It would end every hang, but the answer comes only after a retransmitted segment has arrived, which can complete an expired frame. |
| Start each write with a segment of one byte, as a harmless retransmission | Not built. It doubles the system calls, and fails if the outage starts inside a write. |
| **A hop limit of 1, and the reset after a delay** | Chosen: no frame is late. |
| Remove the reset | Every outage plays expired frames again, which breaks the safety part of `deadline`. |

**What remains.** An unprivileged socket has two segments that a NAT forwards and a player reacts to: the oldest retransmission, which can be a late frame, and one RST. Without the first, the edge cannot learn when a silent player's outage ends.
So an outage that outlasts the delay still leaves that player hanging until its own read timeout. A longer delay would cover more outages, and lengthen the freeze after each.

**Cost.** A routed player is closed up to 6 s after the start of its outage, instead of within 0.9 s of its end.

**Tests.** `test_outage_closes_the_viewer_behind_a_nat`. `test_long_outage_closes_the_viewer_behind_a_nat` is an expected failure, and `test_read_timeout_ends_the_player_behind_a_nat` checks the documented option of ffmpeg.

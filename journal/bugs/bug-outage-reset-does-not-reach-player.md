# The reset after a downlink outage did not reach the player

Found by independent testing of the live path, as two regressions of [the reset](bug-flv-viewer-gets-late-frames.md). ffmpeg and curl hung after an outage of 22 s on a routed downlink,
and after one of 2 s behind a Linux NAT. With 0.4.0 they resumed in both cases, with late frames.

## A long outage: fixed

**Cause.** The kernel's backoff sent the last SYN about 19 s after the reset. The next was due after the edge's timeout of 30 s.

**Fix.** The edge restarts the connection attempt every 0.9 s until that timeout. `TCP_RTO_MAX_MS` would also limit the backoff, but needs Linux 6.15.

**Cost.** Up to 34 SYNs for a viewer that has vanished, instead of 9.

**Test.** `test_outage_beyond_the_syn_backoff_closes_the_viewer`.

## A NAT: open

**Cause.** The first RST closes the NAT's mapping, and is lost on the link behind it. The NAT forwards none of the following SYNs.

| Option | Result |
| --- | --- |
| Suppress the first RST, so that the mapping survives | Measured, by dropping it at the router ahead of connection tracking. Linux classified all 14 SYNs as invalid on the established mapping, forwarded none, and both players hung. |
| Repeat the RST | Not built. A socket sends one; more need a raw socket or `TCP_REPAIR`, and so a capability that the relay does not have. |
| Keep the connection, drop its input with a socket filter, and reset when the peer answers | Not built. The answer comes only after a retransmitted segment has arrived, which can hold an expired frame. |
| Retransmit with a TTL of 1, and reset after a fixed delay | Not built. It covers only outages below that delay, postpones every reconnect by it, and still delivers expired frames to a peer on the same link. |
| Remove the reset | Every outage plays expired frames again, which breaks the safety part of `deadline`. |

**Cost.** We keep the reset, and so choose safety over availability. Most phones are behind a NAT, so the hang is the usual outcome for a player without a read timeout.
The changelog makes that timeout an upgrade step. A player also needs it after an outage of over 30 s.

**Tests.** `test_outage_closes_the_viewer_behind_a_nat` is an expected failure. `test_read_timeout_ends_the_player_behind_a_nat` checks the documented option of ffmpeg.

# An FLV viewer got late frames after an outage of its downlink

A known limit of [frame selection](../frame-selection.md), confirmed by independent testing under faults: after an outage of 3 s, about 15 frames arrived up to 3.3 s late.

**Cause.** What the edge wrote before it noticed the outage was timely, TCP retransmits it afterwards, and an RTMP or HTTP-FLV player checks no deadline.

**Fix.** The edge resets such a connection once bytes are in flight and nothing has been acknowledged for 1 s, the bound of `stall`. A closed receive window is no outage.
`TCP_USER_TIMEOUT` does not make that distinction, and would close paused players.

The outage loses the reset too, and a player that only reads would then wait forever. So the socket connects again from the same port: the kernel repeats the SYN, the player's kernel answers it with an
acknowledgement of the old connection, and that causes a second reset. Only Linux peers were tested. [Behind a NAT](bug-outage-reset-does-not-reach-player.md), the player needs its own timeout.

**Cost.** A player that does not reconnect stops after an outage of 1 s, and often after one of 0.7 s, because TCP's next retransmission comes later. Each viewer has one more timer and `TCP_INFO` call per second.

**Still open.** Shorter outages, and bytes that wait in a queue of the network or of the player: [measurements and proof](../deadline-limits.md#bytes-in-a-tcp-connection).

**Tests.** `test_outage_closes_the_viewer_without_a_late_frame`, `test_paused_player_keeps_its_connection`, `flv_viewer_gets_late_frames`.

The first version of the reset also closed every viewer behind an MTU black hole, which the kernel passes only after about 3 s; `test_packaged_setting_gets_tcp_through_black_hole` failed. Silence now counts once the peer has acknowledged 1,500 bytes.

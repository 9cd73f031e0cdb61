# A registrar that had been paused did not wait for a lease

**Found by** reading the event loop, for the proof that an aggregator's hold time may be subtracted from a heartbeat's arrival. It was reproduced in the scripted cluster, and not on real relays.

**How it showed.** The registrars were paused for 1 s between reading their clock and reading their messages. A second later the edge was cut off, and its successor was accepted while its lease still held: two sessions of one stream at once.

**Cause.** An iteration reads the clock *before* it drains the sockets, so that unread datagrams are not mistaken for silence. A registrar took that time for the arrival of each heartbeat. After a pause between the two,
a heartbeat seemed to have arrived before it was sent. The fastest heartbeat bounds the edge's clock for all later ones, so the error remained, and shrank by only 5% of the elapsed time: a pause of 1 s shortened every wait for 20 s.
One such registrar suffices if it is the only one that the two quorums share, or a cell's sole member.

**Fix.** `Sessions` reads the clock again for each message, through `SessionConfig::get_receive_time`, and leases are timed from that reading.

**Cost.** One reading of the clock for each session message.

**Tests.** `UnsafeShortcutTest.TimesTheLeaseFromAClockReadingAfterTheHeartbeat` and `MessageBundlerTest.KeepsOneLeaseHolderDespitePausesAndClockDrift`. Both fail without the fix.

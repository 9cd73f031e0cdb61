# A queue of other traffic collapses a TCP uplink

Seen in a run of 300 relays. Publishers on a machine with a network queue delivered a tenth of their frames for 3 to 5 s.

**Cause.** The window and the estimated rate shrank each other until the estimator adopted the longer round trip, after 2 s.

**Fix.** It adopts it as soon as the rate has fallen with the window for one round trip, and restores the rate. See [stalled-networks.md](../stalled-networks.md#the-publishers-window).

**Cost.** A capacity that falls twice in quick succession looks the same, and then gets a longer queue until the next drain.

**Test.** `TcpUplinkTest.BacklogStaysShortWhenAForeignQueueBuildsUp`.

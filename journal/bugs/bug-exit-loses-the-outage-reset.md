# A relay's exit sent a player's only reset into its outage

**Found by** independent testing of the clients, as a regression of [the reset after an outage](bug-outage-reset-does-not-reach-player.md).

**Symptom.** An HTTP-FLV viewer hung if its edge's drain ended during a downlink outage of 2 to 4 s. With 0.4.0, the kernel retransmitted the late frames and the FIN.

**Cause.** Only the drain waited for such a connection. No kernel repeats a reset after the exit.

**Fix.** The closing phase waits for it too, within its timeout of 5 s, which covers the delayed reset of every connection that the drain has left. Closing the socket normally would deliver expired frames.

**Cost.** A stop takes up to 5 s longer if such a player has vanished in the last 30 s. A second signal ends the wait.

**Test.** `test_outage_beyond_the_end_of_a_drain_closes_the_viewer`.

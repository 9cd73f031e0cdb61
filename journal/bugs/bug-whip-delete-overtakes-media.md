# A WHIP DELETE overtook media that had arrived

Found by independent testing of the connectors. After a 2.5 s pause of the relay across a broadcast's end, up to 34 of
150 pictures were not recorded.

**Cause.** The DELETE went straight to the session's worker, while the datagrams waited in the UDP socket of another
worker.

**Fix.** A DELETE passes through the worker that reads the socket, which first reads what arrived before it. The close
also releases the packets that wait for a lost one.

**Test.** `test_whip_delete_follows_media_that_waits_in_paused_relay`.

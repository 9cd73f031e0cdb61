# Control messages multiplied while all links were late

**Found by** the search for [the collapse on a busy machine](bug-relays-on-busy-machine.md). With 64 relays on four cores and a starved link emulator,
462,000 messages became 13.9 million packets, against 1.0 million in 0.3.0. One message was handed to a gateway 121 times.

**Cause.** Replays of control packets have no budget, and transit nodes forwarded every copy, so each suspicion along the route doubled them. A detour that was too
long was used and reported as failed, so the caller sent a further copy. Gateways, which are new since 0.3.0, repeated both at each node of a site.

**Fix.** A node forwards a control packet once for each next site and number of detours. A detour that reaches no destination in time is not used.
In the same run, one each: 2.5 million packets with the first change, and 1.5 million with both. The machine still did not recover.

**Cost.** A hash of each control packet in transit, and up to 16,384 hashes per shard. A packet is lost if its only detour is advertised as longer than it is.

**Tests.** `NetworkStallTest.ForwardsNoRepeatedCopiesOfAMessage` sent 174 packets per message, and sends 89. `SendsNoMessageOnADetourThatExceedsItsLifetime`.

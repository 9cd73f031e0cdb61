# A node with over 1 s of inbound delay received no messages

**Found by** independent testing of the backbone, with two symptoms:

- With 1.2 s of delay towards a cell member without clients or transit, 3 of 12 streams between two other sites stopped after 28 s. Release 0.3.0 does the same.
- With 1.5 s of delay towards the advertiser of a site of two, that node answered 200 while its viewers got nothing.

The simulator also showed that new streams with that member as their root never reached their viewers.

**Cause.** A channel drops a packet that would arrive after its deadline, and a message has a lifetime of 1 s (900 ms for sessions). The channel
is up until its round trip reaches 3 s. In between, the senders dropped every watch, claim and advertisement for the node, while it stayed live and kept its roles.
Its watches expired, and it never learned that another node had become the advertiser.

**Fix.** A hop's delay uses at most 475 ms of a control message's lifetime: the sending channel postpones the deadline by the excess. A longer lifetime for
every message would also have kept outdated ones in the queues of failed channels. Watermarks are exempt, because their deadline gives their age.
On real relays the longest stall is 0.1 s with 1.2, 2 and 2.8 s of delay, and the delayed advertiser answers 503.

**Cost.** A channel with such a delay carries its control messages. Other channels and the wire format are unchanged; a sender of an older release still drops them.
The delayed member stays the root of its streams, so a join that needs the root takes that much longer.

**Tests.** `DelayedRegistrarTest`, `PartialFailureTest.AdvertiserOfTwoNodesWithALongInboundDelayIsUnhealthy`.

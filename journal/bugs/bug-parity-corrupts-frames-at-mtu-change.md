# Parity corrupted frames when the path MTU changed

Found by independent testing of the overlay. Version 0.3.0 has it too.

**How it showed.** On a lossy link whose MTU estimate rose, viewers got frames with zeros from payload offset 1,152, without a gap. Heavy loss
alone triggered it, because it makes the estimate fall and rise.

**Cause.** One block held symbols of both capacities. A recovered symbol has the block's size, and a record that ends its symbol has no length,
so the receiver took the padding of a short symbol for the rest of its packet.

**Fix.** The sender closes its open blocks when a source has another capacity than the last. A receiver cannot tell padding from a payload of zeros,
so a sender of 0.3.0 can still cause this. Both reproductions now deliver no wrong byte, in 24,445 and 53,020 frames.

**Cost.** Smaller blocks for about one round trip after a change of the MTU. No format changed.

**Test.** `ChannelMtuTest.RecoversNoWrongBytesFromParityWhileMtuRises`.

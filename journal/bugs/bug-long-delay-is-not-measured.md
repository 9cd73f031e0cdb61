# A link with a round trip over 3 s kept its old delay

**Found by** independent testing of the live core. A link with 1.6 s of delay was up with 22 ms, got its streams back, and stalled their viewers.

**Cause.** The send history keeps a datagram for 3 s. A later acknowledgement counted as progress, but gave no delay sample.

**Fix.** Progress needs a sample, so such a channel stays down. No frame or lease could cross it in time.

**Test.** `ChannelTest.IsDownWhileTheRoundTripIsTooLongToMeasure`.

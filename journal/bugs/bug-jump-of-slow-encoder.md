# A timestamp jump stays if the encoder had fallen behind (open)

A known limit of [the design](../timeline-normalization.md). An encoder runs at half speed for 10 s, and then jumps 5 s ahead.

An uplink that carries half the bitrate, and whose encoder then drops its queue, gives exactly the same timestamps and arrival times. There the step
is time that really passed and must stay, as in `KeepsHoleOfFramesThatWereDroppedDuringUplinkStall`. No rule can serve both, so we made no change.
The step never puts the stream ahead of real time.

**Test.** `RemovesJumpOfEncoderThatHasFallenBehind`, expected to fail.

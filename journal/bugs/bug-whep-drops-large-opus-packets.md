# WHEP dropped large Opus packets

Found by independent testing of the connectors. Opus of 192 kbit/s in 60 ms packets gave no sound and no reason.

**Cause.** A packet over 1,416 bytes fits no datagram.

**Fix.** Such a packet has several frames of at most 1,275 bytes, and each gets its own RTP packet.

**Test.** `RtpMediaTest.SplitsOpusPacketThatExceedsOneDatagram`.

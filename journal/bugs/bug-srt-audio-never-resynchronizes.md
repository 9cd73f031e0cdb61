# Unaligned AAC did not resume after a lost SRT packet

Found by independent testing of the clients and connectors.

**Symptom.** With PES packets that ignore unit boundaries, the recording had 94 of 560 frames.

**Cause.** A packet that did not start with a header was discarded whole, so the next one started inside a unit again.

**Fix.** The demuxer searches for the next sync word, and trusts it if another follows its unit. Timestamps are assigned by the offset at which a unit starts.

**Cost.** A false sync word can delay the resumption by 8 KiB of audio.

**Test.** `ResumesAtNextHeaderAfterLostPacket`, `IgnoresFalseHeaderAfterLostPacket`.

# 5.1(side) AAC over SRT could not be decoded

Found by independent testing of the connectors. ffmpeg could not open the decoder, live or in replay.

**Cause.** The record had channel configuration 0 without the program config element, which ADTS carries in the payload.

**Fix.** The element moves into the record. Until one has arrived, the audio is skipped.

**Test.** `TransportStreamTest.MovesProgramConfigElementIntoAacRecord`.

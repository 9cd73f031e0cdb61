# SRT dropped an ADTS frame with several raw data blocks without a gap

**Found by** a review of the audio demuxer.

**Symptom.** Such audio was absent, no counter rose, and the following units of the same PES packet were too early by its duration.

**Cause.** The header counted as invalid, so the frame was skipped as bytes between units.

**Fix.** With checksums, the header states the position of each block, and the frame is split. Without them only an AAC decoder finds the positions, so each block is a lost frame that keeps its duration.

**Cost.** None.

**Tests.** `AudioPacketTest.SplitsAdtsFrameAtThePositionsOfItsRawDataBlocks`, `CountsRawDataBlocksWithoutPositionsAsLost`.

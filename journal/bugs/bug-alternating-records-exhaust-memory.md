# Alternating AAC records took 1.8 GiB

Found by independent testing of the clients and connectors.

**Symptom.** 1.2 MB of input took 1.8 GiB and stalled another stream for 5 s.

**Cause.** Each change of the audio record copied the video record of 65,000 bytes, and each queued frame kept its copy.

**Fix.** A change copies only its own record, and the shared copy is made for the next frame, which [the ingest budget](../ingest-budget.md) charges. The MPEG-TS demuxer hands over each frame as it is built: it used to collect those of a whole PES packet first. The relay stays at 70 MiB.

**Cost.** A second copy of the records for each publisher.

**Test.** `AudioRecordCostsTheSameWithAnyVideoRecord`, `StopsWithinPacketAtErrorOfFrameHandler`.

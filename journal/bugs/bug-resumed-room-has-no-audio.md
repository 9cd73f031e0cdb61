# After a failover, one stream of a room had no audio until its next keyframe

**Found by** independent testing of the clients.

**Symptom.** In 1 to 9 of 40 failovers of a client with four streams, one stream had no frame for 1.0 to 1.9 s.

**Cause.** Frames that expire behind a busy connection may have changed the codec configuration, so the audio waited until the worker could attach one. A worker that is new to a stream knows none before the next keyframe.

**Fix.** If the worker knows no configuration, no frame that it withheld had one. A resumed viewer then keeps its own. The longest wait of 40 failovers was 0.56 s.

**Test.** `ResumedViewerTest.GetsAudioAfterACongestedStart`.

# A publisher's change of edge stopped audio and video

**Found by** independent testing of the clients, of operations and of client histories.

**Symptom.** After a restart of the edge of `zephyr publish`, viewers got no frame until the next keyframe: 1.8 s, 7.8 s, or never with paused video.

**Cause.** The new session began inside a group of pictures, so no frame had the codec configuration, and edges reported its audio as gaps.

**Fix.** The library adds the configuration to the first audio frame after each acceptance. It does so before the backlog, because a segment's live
frames must equal its upload.

**Cost.** One more configuration per session in the recording.

**Tests.** `PublisherTest.FirstAudioFrameOfEachSessionCarriesConfiguration`.

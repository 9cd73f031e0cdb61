# A broadcast that began on a slow uplink had no audio

**Found by** independent testing of the clients.

**Symptom.** At 3 Mbit/s over 600 kbit/s, the library sent 1,223 audio frames and viewers got none.

**Cause.** Every keyframe was dropped, and only keyframes carried the codec configuration.

**Fix.** The first audio frame after a change of the configuration carries it, and so does the next one if that frame is dropped.

**Cost.** None.

**Tests.** `PublisherTest.RepeatsConfigurationOfDroppedFrames`.

# An uplink stall with a lost packet shifted WHIP audio

Found by independent testing of the clients, as a regression of the fix for microphone pauses. After a stall of 900 ms, the audio led by 0.84 s.

**Cause.** The audio waited for its lost packet while the video's backlog was released, which looked like video that had advanced during a pause of the audio.

**Fix.** A pause also needs a video frame that arrived in its middle, 200 ms from either end. Otherwise the sender reports correct it, more slowly.

**Test.** `RtpMediaTest.KeepsAudioTimesIfVideoBacklogOfStallIsReleasedFirst`.

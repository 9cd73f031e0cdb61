# A pause of both WHIP tracks desynchronized the broadcast

Found by independent testing of the clients. After `replaceTrack(null)` on both senders for 1.5 s, the audio led for about 50 s.

**Cause.** A stopped audio clock was detected only by video that arrived during the pause. The sender reports then moved the video by 1 ms per picture.

**Fix.** If the first packet after an interval cannot tell a pause from an uplink stall, the position before the interval is kept until video has
flowed for 200 ms. By then the audio of a stall has caught up with the video.

**Cost.** The first 200 ms of audio after the pause keep times from before it.

**Test.** `RtpMediaTest.KeepsLengthOfPauseOfBothTracksWithoutSenderReports`; `KeepsAudioTimesWhileBacklogOfStallDrainsSlowly` guards the stall.

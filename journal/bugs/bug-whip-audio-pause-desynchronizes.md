# A WHIP microphone pause desynchronized the broadcast

Found by independent testing of the connectors. After `replaceTrack(null)` for 5 s, the audio stayed 5 s behind the
video.

**Cause.** Chromium's audio RTP clock stops without a track, and sender reports that differ by over 2 s were ignored.

**Fix.** Audio skips a pause of 500 ms or more in which both the arrival time and the video advanced; an uplink stall
advances only the former. A large difference of the reports is applied if the arrival times confirm it.

**Test.** `RtpMediaTest.KeepsLengthOfPauseInWhichAudioClockStopped`,
`RealignsAudioBySenderReportsAfterBothTracksPaused`.

# A WHIP audio pause is deferred until the video resumes

**Found by** independent testing of WHIP, as a regression of [waiting for current video](bug-whip-staggered-pause-desynchronizes.md).

**Symptom.** A pause from 6 to 10.4 s is recorded from 14.1 to 18.6 s. The tracks are in step afterwards.

**Cause.** Without current video, not even the part of the pause that the earlier video proves is applied.

**Fix.** That part is applied at once, and the rest after 200 ms without a backlog of video.

A property test also found the opposite error: an uplink stall during discontinuous transmission was taken for a pause. A pause now needs video that arrived
before the current burst and is later than the resumed audio. A stall cannot produce that, so the minimum pause is 100 ms instead of 500 ms.

**Cost.** Up to 300 ms of audio after a short pause keep times from before it. The sender reports correct an error of under 100 ms.

**Inside a pause of the video,** the packets' `abs-send-time` [shows the pause](../publisher-timeline.md#what-cannot-be-decided). Without that extension, the next audio sender report shows that the audio clock has stopped while the wall clock ran, and the pause is applied there. Until then its packets equal those of a
publisher whose two clocks both stopped, such as a suspended process, whose tracks a skip would put out of step.

**Tests.** `RtpMediaTest.KeepsAudioPauseWhileVideoStaysStopped` and `KeepsLengthOfShortPauseOfBothTracks`; `RtpPauseTest`, whose
`KnownIssueRestoresAudioPauseWithinVideoPause` is expected to fail.

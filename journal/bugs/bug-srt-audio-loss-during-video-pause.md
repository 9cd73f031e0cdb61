# During a pause of an SRT publisher's video, only the first loss was a gap

**Found by** independent testing of the clients.

**Symptom.** Of three unrepaired outages, the last two removed 20 audio frames without a report.

**Cause.** In a program with video, a loss counted only by interrupting the video, which counts once until the next keyframe.

**Fix.** In a program with audio, every loss counts as at least one frame.

**Cost.** None.

**Test.** `TransportStreamTest.CountsEachLossOfAudioDuringAPauseOfTheVideo`.

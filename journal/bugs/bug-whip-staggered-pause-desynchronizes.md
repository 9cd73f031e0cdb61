# A WHIP audio pause was corrected only in part if the video stopped too

**Found by** independent testing of the fix for [pauses of both tracks](bug-whip-pause-of-both-tracks-desynchronizes.md).

**Symptom.** The audio led by 1.5 s if the video stopped during its pause, or after two pauses 100 ms apart.

**Cause.** The pause was measured against the last video frame, although the video had stopped since.

**Fix.** The decision waits for current video. The offset is now at most 0.02 s in Chromium.

**Test.** `RtpMediaTest.KeepsLengthOfAudioPauseDuringWhichVideoStops`.

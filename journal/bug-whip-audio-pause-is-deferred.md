# A WHIP audio pause is deferred until the video resumes (open)

**Found by** independent testing of WHIP, as a regression of [waiting for current video](bug-whip-staggered-pause-desynchronizes.md).

**Symptom.** A pause from 6 to 10.4 s is recorded from 14.1 to 18.6 s. The tracks are in step afterwards.

**Cause.** Without current video, not even the part of the pause that the earlier video proves is applied.
No fix has been tried.

**Test.** `KnownIssueKeepsAudioPauseWhileVideoStaysStopped`, expected to fail.

# After a pause of its edge, ffmpeg 8's broadcast delivered nothing for over a minute

Found by independent testing of the clients, as a regression of [the fix for long backlogs](bug-rtmp-backlog-outlasts-pause.md).

**Cause.** A blocked `ffmpeg -re` then reads its input at 1.05 times real time. Any falling delay counted as a backlog that is being sent, so each second
of lag expired all frames for 20 s.

**Fix.** A backlog outlasts the pause's own length only while the delay falls by 10% of the elapsed time.

**Cost, still open.** Arrival times cannot tell that encoder from a real backlog on an uplink with under 10% of spare capacity, whose rest is played late.
With slightly more, viewers get gaps until the backlog is sent, for up to ten times the pause.

**Tests.** `IngestTimeEstimatorTest.ResumesEncoderThatPacesItselfSlightlyFaster`, `KnownIssueDatesBacklogOfNearlyFullUplink`.

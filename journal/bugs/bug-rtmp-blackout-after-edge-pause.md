# After a pause of its edge, ffmpeg 8's broadcast delivered nothing for over a minute

Found by independent testing of the clients, as a regression of [the fix for long backlogs](bug-rtmp-backlog-outlasts-pause.md).

**Cause.** A blocked `ffmpeg -re` then reads its input at 1.05 times real time. Any falling delay counted as a backlog that is being sent, so each second
of lag expired all frames for 20 s.

**Fix.** A backlog outlasts the pause's own length only while the delay falls by 10% of the elapsed time.

**Second fix.** Arrival times cannot tell that encoder from a real backlog on an uplink with under 10% of spare capacity, whose rest was played late. The bytes can:
a sender with a backlog fills every segment, so a read that completes a frame ends inside the next one, or inside a TLS record. The backlog now also lasts until four
successive such reads have ended with their frame. That rule alone is not enough, because an encoder that empties its own queue over a fast path also writes whole frames.

Disconnecting the publisher was the other option. It discards the backlog, which the recording needs, and many encoders do not reconnect.

**Cost.** Viewers get gaps until the backlog is sent: 12 times the pause with 8% of spare capacity. An encoder that drops frames under congestion, as OBS does, ends that sooner.

**Still open.** A slow backlog behind a proxy that keeps write boundaries [cannot be told from ffmpeg](../deadline-limits.md#before-the-edge).

**Tests.** `test_backlog_of_nearly_full_uplink_is_not_played`, in which the last release played 55 late frames; `IngestTimeEstimatorTest.ResumesEncoderThatPacesItselfSlightlyFaster`, `DatesBacklogOfNearlyFullUplink`.

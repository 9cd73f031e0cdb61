# A change of an SRT publisher's path stops its stream

**Found by** independent testing of the clients.

**Symptom.** After a queue of 2 s on the return path, or a rise of the uplink's delay by 1 s, every frame expired for about 25 s.

**Cause.** Ingest is dated by libsrt's schedule, which can lie before a packet's arrival. Its drift tracer moved the schedule by half the rise of the round trip.

**Fix.** `SrtTimestampCorrector` replaces the tracer, so the return path has no effect: 300 of 300 frames.

A longer uplink still counted as a backlog for 10 to 20 s. Now a new packet whose release time has passed is scheduled at its arrival, by the kernel's
timestamp. As for RTMP, `IngestTimeEstimator` keeps the age of what waited at the caller during a pause of the relay. With an uplink that became 1 s longer,
120 of 120 frames arrived.

**Cost.** One system call for each such packet. Until the schedule has followed the path, no time is left for retransmissions.

**Tests.** `SrtTimestampCorrectorTest.SchedulesNoPacketOfALongerPathBeforeItsArrival`, `KeepsAgeOfPacketsThatWaitedDuringAPauseOfTheRelay`,
`test_frames_are_played_after_the_uplink_becomes_longer`.

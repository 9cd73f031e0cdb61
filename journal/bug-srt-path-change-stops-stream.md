# A change of an SRT publisher's path stops its stream (partly open)

**Found by** independent testing of the clients.

**Symptom.** After a queue of 2 s on the return path, or a rise of the uplink's delay by 1 s, every frame expired for about 25 s.

**Cause.** Ingest is dated by libsrt's schedule, which can lie before a packet's arrival. Its drift tracer moved the schedule by half the rise of the round trip.

**Fix.** `SrtTimestampCorrector` replaces the tracer, so the return path has no effect: 300 of 300 frames.

**Open.** A longer uplink still counts as a backlog for 10 to 20 s. Dating each packet by its arrival has not been tried: the packets that a
caller sends after a pause of the relay arrive late as well, and must keep their age.

**Test.** `srt_longer_uplink_expires_frames`, expected to fail.

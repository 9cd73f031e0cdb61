# An uplink queue at a connection's start expired timely frames for 4 s

**Found by** independent testing of the clients.

**Symptom.** After a queue of 450 ms had ended, a viewer reported 235 timely frames as expired.

**Cause.** All four initial clock samples had waited in the queue, which the deadline check must charge to each frame. The next sample was due after 4 s.

**Fix.** A frame that is late by less than the clock's uncertainty triggers a sample. The viewer then lost 3 or 4 frames, and had the next one 0.6 s after the queue, with its keyframe.

**Cost.** Up to ten pings per second on a connection whose frames expire.

**Tests.** `SamplesTheClockAgainIfItsUncertaintyCostsAFrame`, `uplink_queue_expires_timely_frames`.

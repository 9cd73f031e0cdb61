# A backlog of segments did not drain with 1 Mbit/s to spare for each node

Found by the simulator, as a known issue.

**Symptom.** A minute after an outage of 15 s, each stream had 18 unacknowledged segments.

**Cause.** A node spread its chunks over channels that each had a part of its share. A chunk expired before its channel had sent it, so the window stayed at one chunk.

**Fix.** A node's chunks for a site take one channel, and live 1.5 s longer. The retry interval of a small window follows its replies; see [the measurements](../retries-and-backpressure.md#chunks-on-a-slow-path).

**Cost.** On such a path, a lost chunk is repeated up to 1.5 s later.

**Test.** `StorageBacklogTest.DrainsWithOneMegabitPerNode`.

# The rest of an RTMP backlog was played as fresh

A known limit of the earlier design. A publisher whose uplink needs longer than the edge's pause to clear its backlog
had late frames dated by their arrival.

**Cause.** Dating by decode time ended after the pause's own length, for encoders whose clock stops.

**Fix.** It continues while the sender's least delay falls by 10 ms ([now 300 ms](bug-rtmp-blackout-after-edge-pause.md)) per 3 s. The cost: viewers of an encoder whose clock
stopped can lose up to 3 s more.

**Test.** `IngestTimeEstimatorTest.DatesBacklogThatTakesLongerThanThePauseToClear`.

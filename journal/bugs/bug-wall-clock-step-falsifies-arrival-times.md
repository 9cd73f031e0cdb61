# A step of the wall clock falsified arrival times

**Found by** independent testing of assumptions about the kernel. A step while one datagram was unread stopped a QUIC viewer for 38 s,
made a relay take random loss for congestion, and closed WebRTC sessions.

**Cause.** The kernel stamps datagrams with the wall clock. The conversion took the age from the current wall time, so a forward step was added
to it. The false arrival time then stayed in every minimum filter of the path's delay.

**Fix.** `WallClockMapping` keeps the offset between the two clocks from before the last step, and converts a timestamp with the offset under which it is
possible. If both are, which needs a wait longer than the step, it takes the later time. The conversion reads as many clocks as before.

**Test.** `WallClockMappingTest.DatesReadingsOnBothSidesOfAStep`.

# A second pause of an edge made unread frames younger

**Found by** independent testing of the clients.

**Symptom.** An edge with 60 RTMP publishers was paused for 1.5 s, ran for 1 to 10 ms, and was paused for 150 ms. Viewers got up to 1,498 frames as late as 1.9 s.

**Cause.** TCP keeps only the timestamp of the newest segment, so input is dated at the start of the pause. `LoopMonitor` knew only the latest pause, which the unread sockets then used.

**Fix.** Pauses that are less than 250 ms apart form a series. Input is dated at its start, or at the last read that emptied the socket if that is later.

**Cost.** During such a series, the frames of a publisher with long intervals look older by up to one interval.

**Test.** `SecondPauseMakesUnreadInputOfTheFirstNoYounger`.

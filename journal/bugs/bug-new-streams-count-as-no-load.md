# Publishers that failed over together overloaded the best path

**Found by** independent testing of the core. 60 publishers of 2 Mbit/s resumed at one site, whose best link had 20 Mbit/s to spare beside an idle
path. That link reached 300% load, and viewers stalled for up to 2.4 s.

**Cause.** A stream's rate was its bytes so far divided by 2 s. At its first frame, when its tree is built, it counted as almost nothing.

**Fix.** Until its first window ends, a stream counts with the mean measured rate of the node's streams. A node that has measured none takes the first
frame for a keyframe of 250 ms. A fixed 3 Mbit/s and 30 times the first frame were tried; both sent small or slow streams to alternate paths without need.

**Test.** `PlacementTest.SplitsStreamsThatStartTogetherBySpareCapacity` (peak utilization 3 before).

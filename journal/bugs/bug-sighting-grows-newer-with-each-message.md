# A lost store's last sighting grows newer with each message

Found by `RandomLossSequenceTest` under Clang, whose order of evaluation gives other sequences; with g++, 2 of 400 seeds showed it.
Without an index quorum and after about 20 repaired losses, a listing failed as "could be incomplete" although every loss had been repaired.

**Cause.** Nodes exchange the age of a store's last sighting, and the receiver subtracted it from the time of arrival. Each hop added its
delay, and every node kept the newest value. After enough exchanges the sighting was newer than the repair reports about that store, and
voided them.

**Fix.** A sighting has two bounds. The later one voids reports, as before. The earlier one, counted from the start of the call, is what a
node passes on. The protocol is unchanged.

**Test.** `OldSightings/RandomLossSequenceTest`, whose two seeds fail without the fix. No listing fails in seeds 0 to 1,199.

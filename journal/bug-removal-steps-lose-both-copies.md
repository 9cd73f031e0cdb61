# The steps for removing nodes could remove both copies

**Found by** independent testing of operations.

**Symptom.** After two nodes in different regions were stopped together, every other node showed `0 only in this region`, and 5 of 8 recordings had no copy.

**Cause.** The count covers local segments, and the steps did not limit which nodes stop together.

**Fix.** The steps now stop one region's nodes at a time, which held in the tester's control run, and say that one region has no second copies. The relay is unchanged,
so there is no new test; listings of such recordings fail until one of the nodes returns.

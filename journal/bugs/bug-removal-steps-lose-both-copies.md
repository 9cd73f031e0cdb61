# The status showed no single-region segment while both holders were stopped

**Found by** independent testing of operations.

**Symptom.** After two nodes in different regions were stopped together, every other node showed `0 only in this region`, and 5 of 8 recordings had no copy.

**Cause.** Each store counts its own segments, so nobody counted those whose holders were all absent.

**Fix.** Each index member counts the marked segments that only absent holders can have (`UnreachableSegmentCounter`). Testing only whether all of
an extent's holders are absent would miss a session that changed its stores within the extent, and a holder with a new disk, so the member asks the reachable holders
for their copies. The request is a new one, because a store takes the sender of `GetInventory` for a holder. A member that missed a repair or an
expiry would count for hours, so it merges the other members' entries of each stream that it counts. If a whole cell is absent too, no
reachable node knows the segments, and the status says that they are not counted.

**Cost.** At each departure or arrival, a member scans its index in batches of 4,096 entries, and sends one request per reachable holder of each affected extent.
A holder of 0.3.0 or older refuses it, and is asked for a page of its listing; assuming that it had the whole extent gave 0 again in independent testing.

**Tests.** `UnreachableSegmentTest`.

# A queue of other traffic stopped a TCP viewer's video

Seen in a run of 300 relays, beside [the same mistake in the uplink](bug-foreign-queue-collapses-uplink.md).

**Symptom.** Behind a simulated queue of 160 to 360 ms, a viewer got under a tenth of its video for as long as the queue lasted. Behind one of 700 ms it got half of its audio late.

**Cause.** Bytes that took longer than the minimum round trip proved a full path. So every rate was taken for the capacity, and finally that of the audio. Padding could not raise it, since the path never looked idle.

**Fix.** A full path's delay rises when its rate falls. If the smoothed round trip is steady for 300 ms while the rate is under two thirds of the estimate, its excess belongs to other traffic. It then counts toward each frame's
predicted delay, but not toward the viewer's own queue, and it falls with the round trip.

| Tried | Of 20 combinations of round trip, queue and growth |
| --- | --- |
| Before | 13 fail |
| **Keep the capacity that was measured while the queue grew** | 3 recover late: behind 360 ms, a probe is too short to raise it, so it must expire |
| Turn it into a lower bound after each 100 ms of growth | Only one recovers late. Reverted: on a real downlink that had become slower and longer, all 16 viewers got late frames. |

A windowed minimum of the round trip was not built: a slow viewer's own standing queue would become its base.

**Cost.** A growing queue looks like a slow path until the edge has sent less, which costs a group of pictures, or about 12 s behind 360 ms (`KnownIssueGrowingForeignQueueCostsNoTimelyVideo`).
After a change to 1.5-2 Mbit/s and 140-200 ms, four of eight HTTP-FLV viewers still got 2 to 25 of about 700 frames up to 0.88 s old, against one of 16 before, with a quarter of the video. The cause is not isolated, so the fix applies only to viewers that discard late frames themselves. RTMP and HTTP-FLV viewers keep the old bug, as the safer one.

**Tests.** `ForeignQueueTest`, `SlowPathBehindAForeignQueueGetsNoLateFrame`, `ForeignQueueLowersNoCapacity`.

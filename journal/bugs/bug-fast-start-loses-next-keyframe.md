# A fast start on an unmeasured path loses the next keyframe

**Found by** independent testing of the clients.

**Symptom.** A viewer opens a connection of 10 Mbit/s, and joins a stream of 3 Mbit/s 0.2 s before a keyframe; the keyframe interval is 2 s.
Its first picture comes after 2.27 s with fast start, and after 0.30 s without.

**Cause.** `DownlinkBudget::admits_burst` admits any burst on an unshared path of unknown capacity. The next keyframe expires behind 680 kB of decode-only frames.

**Fix.** The burst is [paced by the queue](../group-of-pictures.md#the-last-mile), and ends at a new keyframe.

**Test.** `FastStartTest.KeepsTheNextKeyframeOnAnUnmeasuredPath`.

# A slow disk made the spool drop segments, or use unlimited memory

Found by independent testing of the limits and of failures at peak.

**Symptom.** With 200 streams of 3 Mbit/s and syncs of 0.8 s, a relay grew beyond 8 GiB. With syncs of 3 s, it dropped up to 30% of the segments, with 9 GiB free.

**Cause.** The write of a segment stayed queued, with its bytes and uncounted, after a store had synced it. At its memory limit the spool dropped new segments, although the disk had refused none.

**Fix.** The spool passes one group at a time to its disk, and skips removed segments. At the limit, frames stay queued. Only a segment that the disk has refused can be dropped. Those that wait for a hung disk also go to other stores.

**Cost.** The publishers of such an edge are sent to another one once `max_queued_bytes` wait. The two runs now take 2.6 GiB, and lose nothing.

**Tests.** `SpoolTest.SlowDiskHoldsBackNewSegmentsAndLosesNone`, `SlowDiskKeepsNoMemoryOfStoredSegments`, `HungDiskKeepsNoSegmentFromTheOtherStores` and `SlowDiskGetsEveryWriteBeforeTheProcessEnds`.

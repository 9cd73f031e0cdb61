# Requested keyframes kept saturated hosts saturated

**Found by** the benchmark `host_saturation`. Twelve nodes with 60% of the network capacity that they needed for 3 s, and then 140%, lost frames for 9 s more.

**Cause.** A comparison of all counters showed that the publishers sent a third more bytes in that time. The hosts' queue made frames late, their viewers requested keyframes, and those took the spare capacity that would have drained the queue.
The pacing of requests knew only the links, which were idle. With publishers that take no requests, the loss ended after 2 s.

Wrong guess: that hold-downs and the slow return kept streams on longer paths. Removing either or both changed nothing.

**Fix.** While its host's network has a queue, an ingest node admits requested keyframes at 5% of its load.

**Cost.** Through such a host, and for 1 s after its queue, most viewers that have lost a frame or have just joined wait for a scheduled keyframe.

**Open.** In four seeds the loss ended after 2 to 3.5 s. The last had a burst of 84 Mbit/s of segments, which leaves before any feedback. The directory also repeats batches behind such a queue.

**Test.** `SaturatedHostSeedsTest.KnownIssueRecoversWithinTwoSeconds` requires the recovery within 4 s for five seeds, and has the 2 s as an expected failure.

**A further attempt, undone.** Frames resume 1.2 to 1.6 s after the saturation, when the queue has drained and the leases are back. The backlog of segments then refills the queue: a throttled channel still fills each datagram of media with storage
bytes, at up to five times its limit, and 30 channels at 1 Mbit/s exceed the spare capacity anyway. Twelve seeds:

| Variant | Mean seconds of frames lost after the saturation | Worst seed on time in seconds 2-4; 4-8, % |
| --- | --- | --- |
| Unchanged | 1.9 | 73; 100 |
| No storage bytes beyond the limit | 2.0 | 63; 71 |
| And down to 100 kbit/s behind a long queue | 1.3 | 95; 63 |
| And a third of the growth afterwards | 1.25 | 91; 96 |

Each only defers the backlog, whose burst then precedes any feedback, and the last would slow the recordings of every host that stalls often. A fix needs one budget for all channels of a host, from its measured capacity.

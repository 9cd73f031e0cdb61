# A viewer of a lower rendition stalled for seconds at a failover

**Found by** independent testing of the clients.

**Symptom.** On about 1 Mbit/s, 15 of 24 viewers got no frame for 1 to 10 s after their edge was killed.

**Cause.** The new edge resumed in the top rendition, which filled the downlink with video that the client discarded.

**Fix.** The subscription names the viewer's rendition, and the edge resumes in its stream. That alone still left QUIC viewers, which need 350 ms to notice the
failure, without frames for up to 1 s. Postponing the first probe did not help. The edge now skips a backlog of over 200 ms of such video, and
requests a keyframe. At a drain, the client leaves the old edge at the new one's first frame, since the downlink cannot carry both.

**Cost.** The new field `Subscribe.resume_rendition`, which earlier edges ignore. The edge also watches the main stream until the rendition's
first frame, in case the session lacks it. If a relay on the path does not know renditions, the viewer waits 1 s for the main stream.

**Tests.** `ViewerTest.ResumesWithItsRendition` and `HandoverInLowerRenditionEndsAtFirstFrameOfNewEdge`, `RenditionTest.ResumesInTheViewersRendition` and the three tests after it.

**Open.** At a drain, a QUIC viewer on about 1 Mbit/s still had no frame for 1.03 s in one of five runs. The suspected cause is the
new session's initial estimate of 6 Mbit/s, under which the edge sends frames that arrive late. `drain_stalls_slow_quic_viewer` showed
1.05 s in one of three runs; the median of its 18 viewers was about 0.65 s, against 0.05 s on a fast downlink.

**Tried.** Traces show that the new edge's join causes a keyframe while both edges still send, and that each viewer that misses it requests another.
The table gives the longest stalls in three runs each, for a rendition of 0.5 Mbit/s. No change kept both the bound and the video, so we kept none.

| Change at the new edge | 0.6 Mbit/s | 0.7 Mbit/s |
| --- | --- | --- |
| None, and no drain | 0.15-0.18 s | 0.13-0.14 s |
| None | 1.01-1.09 s | 0.75-1.11 s |
| No probe | 0.64-1.05 s | 0.64-0.76 s |
| Probes that start at 4 KiB and double | 0.49-1.19 s | 0.50-0.60 s |
| The first measurement replaces the initial estimate | 0.64-1.09 s | 0.50-0.63 s |
| Both of these; still 30 to 57% of the video of 8 s is lost at 0.6 Mbit/s | 0.59-0.93 s | 0.31-0.63 s |
| The first probe after 1 s, which also moves some viewers up on the unmeasured estimate | 0.76-1.12 s | 0.25-0.72 s |
| That, without a backlog or a keyframe request of the subscription | 0.28-1.11 s | 0.59-1.03 s |

A fix probably needs the two edges to change over at an agreed frame, and the new one to start with the old one's estimate.

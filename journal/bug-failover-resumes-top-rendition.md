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

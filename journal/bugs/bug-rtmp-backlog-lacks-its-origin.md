# The RTMP backlog of a paused edge was played late

**Found by** independent testing of the clients.

**Symptom.** After a pause of the edge for 3 s, viewers got 77 frames up to 2.0 s late if the pause preceded the publisher's first frame, and 40 frames up to 1.3 s late if its video followed its audio by 800 ms.

**Cause.** The backlog is dated by decode times, relative to an origin that only a timely frame set, and that both tracks shared. Without an origin, the first frame from the sender's buffer became it. With the video's origin, the leading audio looked timely, and ended the backlog.

**Fix.** Each track has its own origin. Its first frame sets it, from the other track or else from the start of the pause.

**Cost.** A broadcast whose first frame arrives late in a pause looks too old, and loses frames for at most as long again as the pause.

**Tests.** `DatesBacklogOfAPauseThatPrecedesTheFirstFrame`, `LeadingTrackDoesNotEndTheBacklog`.

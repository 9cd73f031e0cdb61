# At 1 picture per second, viewers followed a failover after 2 to 3 s, or at the next keyframe

**Found by** independent testing of the clients, with publishers that send only video and take no keyframe requests.

**Causes.**

- The publisher measured the viewers' stall from its last frame, so a pause between two pictures used up the 800 ms, and it did not repeat its group.
- The viewer's edge fetched the repeated group only at a picture, and sent the request only at the next. Both were gaps.
- Until a live frame of the new session arrived, that node kept the old session's group, and took the old ingest node for the source. The latter also broke the preview of a still picture after a drain.

**Fix.** The stall counts from the old edge's last message. An edge fetches the lost start of a session once a watermark shows that its publisher is silent, and an urgent fetch asks at once. A gap of a later session releases the old group, and its idle watermark names the new source.

| Step | Longest wait of 20 viewers after the acceptance |
| --- | --- |
| The group is always repeated | 3.0 s |
| A fetch through the watch at the watermark | 3.0 s: the old group answered it |
| An urgent fetch asks at once, at the new source | 1.98 s |
| The old group is released | 1.28 s |

**Cost.** None measured. A picture that arrives within 250 ms of the acceptance precedes the watermark, and is still a gap.

**Tests.** `RepeatsTheGroupOfAStillPicture`, `FetchesTheLostStartOfASessionWhileItsPublisherIsSilent`, `UrgentFetchIsCompleteAtTheFirstFrameAfterASilence`, `StillPictureFetchTest`.

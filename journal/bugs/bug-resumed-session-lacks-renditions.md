# Viewers of a lower rendition moved to the top one when the publisher's edge failed

Found by independent testing of the clients. On 0.6 Mbit/s they then lost another 1 to 2 s of video.

**Cause.** The ingest node learned the rendition count only from video frames. A resumed session that started with audio had one rendition,
so every edge fell back to the main stream.

**Fix.** The library and `zephyr publish` attach empty lower renditions to audio frames, which the wire format and the ingest node already allowed.

**Cost.** Up to 9 bytes per audio frame on the uplink of a publisher with renditions.

**Test.** `PublisherTest.FirstAudioFrameOfResumedSessionHasRenditionCount`.

# With one region, frames that a slow uplink dropped were never recorded

Found by a review of the documents. After a dip of 4 s, a recording had 755 of 878 frames, and `zephyr publish` exited with 0.

**Cause.** Backfill replaces unacknowledged segments. With one region the edge cuts the segments and acknowledges none, so nothing was uploaded.

**Fix.** The library uploads the dropped frames (`LateFrameQueue`), and the recorder puts them back in order before it cuts (`LateFrameMerger`).
Segments that the client cuts were the alternative; they would lose the open segment of a publisher that dies, and the audio of one whose uplink stays slow.

**Cost.** Four optional fields in the native protocol; both ends need the new release. Behind a missing frame the recording waits in memory for up to 30 s,
[which a crash of the edge loses](bug-edge-crash-loses-held-frames.md), and by which a running playlist lags. The end of a broadcast takes one more round trip, and waits for the upload.

**Limit.** The frames are still lost if the uplink stays slow for over 30 s, or the session ends first (`one_region_reconnect_omits_frames`).
The next edge cannot tell which frames the previous one has recorded; no fix for that was tried. One region promises no durability.

**Tests.** `test_lone_relay_records_dropped_frames`, `LateFrameMergerTest`.

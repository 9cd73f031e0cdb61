# mpegts.js stalled at a reconnect with a new codec record

Found by independent testing of the connectors. The player showed no picture after a reconnect with another resolution.

**Cause.** mpegts.js bridges an interval by extending the last picture, which it loses at a new record.

**Fix.** Over HTTP-FLV, the first picture of a new record is dated one frame after the last. Later frames keep their
times. The cost is one copy of that keyframe per viewer. Removing the interval for all viewers was rejected, since WHEP
needs real time.

**Test.** `test_keyframe_with_new_record_follows_last_picture_without_interval`.

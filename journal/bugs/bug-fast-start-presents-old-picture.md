# A fast start presented a picture of any age as live

**Found by** independent testing of live delivery.

**Symptom.** After a publisher's pause of 2 s, a joining viewer got the last picture before the pause as a live frame, with an age of 0.2 s.

**Cause.** A reply has only relative times. If it ended at the holder's newest frame, that frame got the time of the next live one, whatever the interval between them.

**Fix.** Such frames are marked `may_be_older`, also in replies that pass them on, and only a decoder gets them. Dating them by the request's time was rejected, since the request can be seconds old; backdating them would distort the rate estimate of the join.

**Cost.** If the first live frame at a node is audio, its first fast start waits for the next picture. A holder of 0.4.0 does not mark the frames that it has fetched itself.

**Tests.** `FastStartTest.PresentsNoFetchedPictureOfUnknownAge`.

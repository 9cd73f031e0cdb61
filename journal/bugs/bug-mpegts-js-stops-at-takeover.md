# mpegts.js stops at a takeover with other tracks

**Found by** independent testing of the clients.

**Symptom.** After a session with 48 kHz stereo, mpegts.js stalled for good if the next one lacked a track, and reported a decode error if it had
16 kHz or 5.1 channels.

**Cause.** A Media Source plays only where every track is buffered. And the player's remuxer holds back the last audio frame, which it
then appends after the initialization segment of the new format.

**Fix.** `FlvSilenceGenerator` continues the audio of an HTTP-FLV response with silence while the session has none. Before a new AAC record it adds
a silent frame in each format: two frames flush the remuxer, and it holds back the one that suits the new record.
Missing video is replaced by the last keyframe, one to five times a second, at about 1 Mbit/s at most for keyframes up to 128 KiB.
Closing the response was rejected, because mpegts.js does not reconnect.

**Cost.** Only browsers get these frames, since other players follow the change without them.

**Test.** `test_mpegts_js_follows_takeover_with_other_tracks`.

# A WHIP publisher that changed its SSRC was discarded and never told

Found by independent testing of the clients and connectors.

**Symptom.** None of 970 frames arrived in 40 s, without a gap, and the session stayed open.

**Cause.** A track kept its first source for ever.

**Fix.** A track, or a simulcast layer, follows a new source once its own has been silent for 500 ms. Following at once would alternate between two concurrent sources.

**Cost.** The change is a gap of 500 ms and a keyframe request.

**Test.** `FollowsNewSourceOnlyAfterSilenceOfTheFormerOne`, `FollowsNewAudioSource`.

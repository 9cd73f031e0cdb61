# A lower rendition drifted at each timestamp reset

**Found by** independent testing of the fix for [concatenated input](bug-publish-drops-concatenated-input.md).

**Symptom.** A rendition of 10 frames per second beside one of 30 fell 67 ms behind the audio at each reset.

**Cause.** Each input continued after a reset from its own last picture, and the parts differ in length.

**Fix.** The first pictures after a reset are matched with each other. The drift is now 0 ms after ten resets.

**Cost.** If a part of the lower input is shorter by over 250 ms and one of its pictures, that rendition resumes at its next keyframe and keeps the offset.

**Test.** `RenditionInputTest.MatchesFirstPicturesOfPartsWithDifferentLengths`.

# A lower rendition loses its keyframe at a timestamp reset

**Found by** independent testing of renditions, as a regression of [matching them after a reset](bug-rendition-drifts-at-timestamp-reset.md).

**Symptom.** Parts of 3.06 s at 30 and 25 frames per second lose 1 s of the lower rendition at each reset.

**Cause.** The lower input's last picture goes with the main input's first one after the reset. Its own first picture then awaits a reset that has passed.

**Fix.** At the main input's reset, the lower input's is searched beyond such pictures. They are omitted before a keyframe, and kept before any
other picture. A rendition of under 4 frames per second, whose part ends over 250 ms early, now also waits for the main input's reset.

**Cost.** One picture that would have lasted less than a frame of the main input. If only the main input resets, it waits for 250 ms of the lower one.

**Tests.** `RenditionInputTest.MatchesPartsIfLowerInputHasTheLastPicture` and `KeepsPicturesInStepForRandomFrameRatesAndPartLengths`.

# A lower rendition loses its keyframe at a timestamp reset (open)

**Found by** independent testing of renditions, as a regression of [matching them after a reset](bug-rendition-drifts-at-timestamp-reset.md).

**Symptom.** Parts of 3.06 s at 30 and 25 frames per second lose 1 s of the lower rendition at each reset.

**Cause.** The lower input's last picture goes with the main input's first one after the reset. Its own first picture then awaits a reset that has passed.
No fix has been tried.

**Test.** `KnownIssueMatchesPartsIfLowerInputHasTheLastPicture`, expected to fail.

# Resumed viewers exceed the bound on reports to the home site

Found by independent testing of the overlay. With one resuming viewer per second at each of 30 sites, the home site got far more than
32 reports in 2 s.

**Cause.** Each such site sent an expedited watch to two registrars. That was limited per site, not per stream.

**Fix.** A site that has the stream needs only a keyframe. Its request climbs the watch tree, which merges it with the others, and may
exceed each level's budget once in 2.1 s. To leave room for that, seven or eight children report every 1.05 s, not every 0.875 or 1 s.
Cost: such a request waits for the detection of a failed parent, and an older parent gives it no priority.

**Open.** A site without the stream still goes to the registrars, because its viewer is stalled and the tree may hold its watch for
over 1 s. `KnownIssueBoundsTheHomeLoadWhenViewersResumeAtManyNewSites` has 32 such sites at once, and 48 reports.
Sending these watches up the tree too was tried. It meets the bound, but `ExpeditedWatchAvoidsUndetectedFailure` fails: the viewer then waits for the detection of
a failed path. A site cannot tell within that time whether others are resuming too, so the stall bound keeps priority.

**Tests.** `DirectoryCelebrityTest.BoundsTheHomeLoadWhileViewersResumeAtEverySite`, `ExpeditedWatchRequestsKeyframeAtWatchingSite`.

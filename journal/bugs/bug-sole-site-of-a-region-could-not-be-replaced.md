# A change that left one site in a region could not be reverted

**Found by** the random topology edits with region limits.

**Symptom.** After two sites had been replaced by one, the previous topology was refused for good, because that site had segments with one copy.

**Cause.** Recordings that are limited to the region can have no second copy until a site is added, and the refusal ignored that the same change adds one.

**Fix.** Such a change is accepted. The node stays until it has copied its segments, as in any removal.

**Cost.** None.

**Tests.** `ChangeSafetyTest.ReplacesANodeWithLastCopiesByOneOfItsRegionOnceThatHasThem`.

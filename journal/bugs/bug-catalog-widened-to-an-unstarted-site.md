# The catalog widened to a site that had not started

Found by independent testing of the operator procedures. A third site had been added to two, and its node had not started. The loss of an old site then stopped all listings, which the other would have served before the change.

**Cause.** Each shard widened to three members with the first version, so that a read needed two.

**Fix.** The added site [stays outside the catalog](../catalog-shards.md#a-site-that-fails-during-a-step) until its node runs and both old sites have stored a second announcement.

**Cost.** Two more versions. No cell moves to an added site before that, and of several added sites the first must start.

**Tests.** `ThirdSiteAdditionTest`.

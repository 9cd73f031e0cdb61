# A site without an `id` key collided with another site's key

**Found by** independent testing of operations. Running nodes accepted a site without `id` after sites with the ids 0, 2 and 3, but no node with an
empty data directory could then start.

**Cause.** Without stored ids, a site took its position even if an `id` key named it.

**Fix.** It takes the lowest free id in both cases. Every file that loaded before keeps its ids.

**Test.** `TopologyFileTest.SiteWithoutIdKeyAvoidsTheIdKeysOfOthers`.

# A site's failure during a move of the catalog removed its quorum

Found by independent testing of the operator procedures. One of three sites shrank from eight nodes to seven, and another failed just then. Every listing and acknowledgement failed until it returned.

**Cause.** The step replaced a shard's member directly. The successor needed both other members to recover, and its predecessor no longer voted.

**Fix.** A shard of three [gains the successor first](../catalog-shards.md#a-site-that-fails-during-a-step), and loses the predecessor once the successor votes.

**Cost.** One more version for each site. If the resized site itself fails in between, commits wait for the version that removes the successors.

**Tests.** `CatalogResizeTest.MovingShardsSurviveTheLossOfAnotherSite` and `MovingShardsSurviveTheLossOfTheirOwnSite`, and `CatalogGrowthTest`.

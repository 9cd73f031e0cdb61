# A failed path inside a site stalls viewers, and a split site has two advertisers

Found by independent testing of the overlay and of client histories; the split site was a known limit. When two nodes of
a site lost each other, viewers at one stalled for the whole fault while both stayed healthy. The halves of a split site
overwrote each other's advertisement, and their viewers got 55% of their frames.

**Cause.** In-site packets took only the direct channel. A node that the advertisement omitted did not count itself as
cut off, and no rule decided between two advertisers.

**Fix.** The advertiser reaches every live node, so it relays. If a node loses the advertiser, one that reaches all
takes over. Otherwise the worse side of the split yields and takes an isolated node's view. It notices the winner's
death because neighbors count only channels to live nodes. Cost: the losing side serves no client, also if it holds a
registrar. The node report has a new flag, and the relay header uses two bits that older nodes ignore; an older node
still fights for the role.

Relaying the reports instead was not built: the advertiser would need a second failure detector for nodes that it hears
only through others.

**Tests.** `PathFaultCampaignTest` (`node_pair`, `split_site`, `random_paths`),
`PartialFailureTest.SplitSiteSettlesOnTheHalfWithNodeZeroUntilThatDies` and
`NodeThatReachesBothEndsOfAFailedPairAdvertisesTheSite`.

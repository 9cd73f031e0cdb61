# A site without an advertiser, and stalls after partial failures

Found by `zephyr simulate`: about 7 of 1,800 seeds failed.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 468, 1402 | A site stayed unreachable for good. | A provisional advertisement replaced the flooded one as the election's input. A slow or draining node 0 that had been cut off chose node 1, while the restarted nodes, which had no advertisement, chose node 0. | The database keeps the flooded advertisement, and sends it to peers with an older one. The election reads only that. |
| 974 | A viewer on the losing side of a split was told to move after more than 1 s. | Its node counted nodes behind suspect channels, took its side for the larger one, and its provisional advertisement then hid the winner's. | The same, and only responsive nodes count. |
| 287 | Streams stopped whose owner reached only an advertiser without links. | The owner counted itself as cut off while the network listed it. The advertiser passed no packet on to a gateway unless it came from its source. | A report says that its sender has a gateway. The advertiser passes on a packet from any node that is no gateway. |
| 244 | The losing side of a split heard of the winner after 0.7 s. | The advertisement was lost on a path that had just failed, and waited for a periodic digest. | A node sends it again when a channel fails, or when it becomes the gateway for a node that has lost its link. |
| 303 | The same. | A node took over through suspect channels. Two advertisements then had one sequence, and the writer of the lower one never got the other. | A takeover needs responsive channels. An outdated advertisement of the sender's site is answered with the newer one. |

**Cost.** The node report has a new flag. A node behind an older advertiser still counts itself as cut off.

**Tests.** `LinkStateTest.SiteIsAdvertisedWhenOnlyABypassedNodeOutlivesAllOthers`,
`PartialFailureTest.NodeThatReachesOnlyAnAdvertiserWithoutLinksForwardsItsStreams`, and the regression seeds of `PathFaultCampaignTest`.

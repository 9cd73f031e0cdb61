# A slightly overloaded link shed all its streams

**Found by** independent testing of the limits. A link at 105 to 130% shed every stream every 4 s and carried half of its capacity, if streams on other links had larger audiences.

**Cause.** The controller converted the share to keep into a level with the histogram of the whole network, in which all streams of the link were below that level. Nodes had the same mistake.

**Fix.** Each thread counts what it forwards by priority, for the node and for each link. The nodes of a site report a link's histogram while it is over 70% full or sheds.
The controller keeps the histogram of its last step up, because shed streams no longer show in it. [The design](../shed-histogram.md#the-resources-own-histogram) has the options.

**Cost.** Two additions for each forwarded packet, and a few bytes for each busy link in a node's report. The advertiser of a site whose senders all run 0.4.0 uses the network's histogram.

**Test.** `FullLinkTest.KeepsTheStreamsThatFit`. Its first case, as an expected failure, kept fewer than 8 of 26 streams before the fix.

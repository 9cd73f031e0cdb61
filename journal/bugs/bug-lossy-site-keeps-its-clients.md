# A site whose links lose 90% keeps its clients

Found by independent testing under load. With 90% loss in one direction of all links of a site, viewers had no picture for the whole 40 s, while `/healthz` answered 200.

**Cause.** A node compared its loss only with the other nodes of its site, and judged its site's links only by their delay.

**Fix.** A link that loses over 60% is not timely. A site without a timely link moves its clients if a neighbor has one, with the fault `link_loss`.

**Cost.** The site's publishers move even if their viewers are local.

**Tests.** `LossySiteTest`, `DegradedLinkTest.SiteWithHeavyLossDeliversOrMovesItsClients`.

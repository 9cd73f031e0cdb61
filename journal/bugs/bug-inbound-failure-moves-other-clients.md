# An advertiser that stopped receiving moved the clients of other nodes

**Found by** the simulator: seeds 891, 1245, 3375, 3723, 6693, 7617 and 8493 of 10,000.

**Symptom.** At least half of a site, with its advertiser, stops receiving but can still send. The other nodes tell their clients to move.

**Cause.** The advertiser's channels inside the site went down before the last of those to other sites. So it flooded an advertisement without
the intact nodes and with working links, and won the split. The neighbors then took their links to the site down. Only a minority withheld such an advertisement.
Which seeds show this race depends on timing; the confirmation of one-way queues, our first suspect, is not involved.

**Fix.** A node that loses another node of its site while a channel to another site is suspect, or has just gone down, floods nothing for 200 ms.
On real relays, with one of two, two of three and two of four nodes affected, an intact node moved its clients in 16 of 18 runs before and in none of 18 after.
The longest stall fell from 720 to 350 ms.

**Cost.** If a node and a link really fail together, their site's advertisement is 200 to 250 ms later.

**Open.** On a long link, acknowledgements that were in flight can keep arriving until the site's channels are down. The advertiser's input then equals that after the death
of the other nodes, so only a wait of the link's round trip in every failover could tell them apart. `KnownIssueMovesNoClientsOfOtherNodesBehindLongLinks` is the expected failure.
With paths that are cut at their senders, links of 20 ms also showed it in 47 of 240 simulated runs, against 176 before.

**Tests.** `InboundFailureTest.MovesNoClientsOfOtherNodesIfALinkFailsFirst`, and seeds 891 and 1245 of `PathFaultCampaignTest`.

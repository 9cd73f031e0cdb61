# A renamed site kept its old topology, and confirmed deletions from it

**Found by** independent testing of topology changes.

**Symptom.** After `zephyr topology apply` had renamed a running site, its nodes received neither that version nor a later one. With two more sites added, 8 of 8 deletions at it answered `is_erased: true`, while the added nodes kept the media. Renaming the first voter's site left the voters without a quorum.

**Cause.** The document exchange names nodes by label, so the two sides ignored each other's queries and requests, and chunks were pushed only to nodes that are down. Separately, a deletion asked the nodes of the local topology, whatever its age.

**Fix.** Every peer that does not advertise the version gets the chunks. An erasure's reply has the responder's topology version, and a newer one keeps that node pending.

**Cost.** While a version spreads, each node sends up to 20 more datagrams per second, and a deletion can answer 202 once.

**Tests.** `LivePeerGetsTheVersionThatRenamesEitherSite`, `NodeWithAnOutdatedTopologyConfirmsNoErasure`.

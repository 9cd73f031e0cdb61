# A cut-off site served a stale playlist like a current one, or answered 404

**Found by** a review of the playlists of two sites.

**Symptom.** In a partition, a running playlist at the site without the registrar stopped growing, and nothing in the response said why. If that site had no complete entry of a pinned playlist, or of its clip, the reload got 404, which players take as final. So did a pinned `partial=1` playlist at a cut-off edge.

**Cause.** Only a listing without a quorum was marked as partial, and an empty result was taken as proof that no entry exists.

**Fix.** A running playlist from a stale order has the header `Zephyr-Partial-Listing`. A pinned one that would be empty gets 503. No playlist response is cached.

**Not chosen.** The site cannot make the playlist grow: the publisher's lease, and so its new segments, are on the registrar's side. And it cannot tell the partition from the loss of that site, after which a 503 for every reload would stop the players of the acknowledged entries.

**Test.** `HlsListingTest.StaleOrderIsMarkedAndProvesNoAbsence`.

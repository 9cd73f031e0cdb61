# A partition of two sites ends a running playlist

**Found by** independent testing of the catalog.

**Symptom.** A name has a finished broadcast, and its next one starts at the registrar's site during a partition. A playlist that was pinned there is reloaded at the other site, which serves the first broadcast with `EXT-X-ENDLIST` and a changed last entry.

**Cause.** `order_playlist` treats a granted generation that the listing lacks as finished, although the registrar has not answered.

**Fix.** None; the bug is open. Such a reload should get a prefix without an end, or 503.

**Cost.** None.

**Tests.** `partition_of_two_sites_ends_running_playlist`, an expected failure.

# A new player of a page retried only its dead edge

**Found by** independent testing of the pages. It took a change of Transport or Battle soon after the edge had failed.

**Cause.** The page kept only the edges that a player had used.

**Fix.** The page keeps the list of its last working edge too.

**Test.** `test_new_player_knows_the_edges_that_the_page_has_discovered`, in Chromium.

# A delayed path in a site of two nodes stops streams

Found by independent testing of the overlay. **Open**; no fix has been tried.

With 600 ms from one node to the other, 5 of 12 viewers get no frame, and both nodes are healthy.

**Cause.** A relay needs a third node, and both nodes measure the same round trip, so neither lags more than the other.

**Test.** `delayed_path_in_two_node_site`, an expected failure.

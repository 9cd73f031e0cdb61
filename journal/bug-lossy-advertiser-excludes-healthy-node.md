# A lossy advertiser has a healthy node bypassed

Found by independent testing of the overlay. **Open**; no fix has been tried.

The advertiser of three nodes loses 70% of its incoming datagrams. In some runs two nodes are slow, so one owns every stream.
The attribution of loss to nodes introduced this; before it, the lossy node kept its streams and viewers lost 12% of their frames.

**Probable cause.** The first path that exceeds 20% blames the healthy peer, and `select_slow_nodes` keeps earlier marks without checking its limit.

**Test.** `lossy_advertiser_excludes_healthy_node`, an expected failure.

# A lossy advertiser has a healthy node bypassed

Found by independent testing of the overlay.

The advertiser of three nodes loses 70% of its incoming datagrams. In some runs two nodes are slow, so one owns every stream.
The attribution of loss to nodes introduced this; before it, the lossy node kept its streams and viewers lost 12% of their frames.

**Cause.** A new advertiser added its own choice to the advertised one without checking the limit.

**Fix.** `select_slow_nodes` releases the least lagging nodes beyond the limit. In 12 of 12 sites only the lossy node is slow; before, 3 of 8 had two.

**Test.** `SuccessorKeepsTheLimitIfItsChoiceDiffersFromTheAdvertisedOne`.

# A node with a lossy uplink keeps its streams

Found by independent testing of the overlay. **Open**; no fix has been tried.

One of three nodes loses 80% of the datagrams from other sites, and viewers at a healthy node lose 7 to 22% of their frames.

**Cause.** Only loss to the advertiser counts as lag, and `try_working_channels` assumes that siblings share a channel's loss.

**Test.** `lossy_uplink_keeps_its_streams`, an expected failure.

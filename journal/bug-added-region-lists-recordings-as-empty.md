# A second region that started first listed the recordings as empty

Found by independent testing of operations. A deployment with one region was stopped to add another. Until the holder started again, the new
nodes answered its recordings' listings with 200 and no segment.

**Cause.** The index rebuild and the listing check waited only for pairs of stores in different regions. A recording of a single region has one copy.

**Fix.** A rebuilding member casts no vote for a stream without entries while it lacks the catalog of a store that has run, or of a whole
region. An empty listing without a quorum fails while a whole region has never been seen, or while a silent store of another region has run but
this edge has never seen it. At an edge that has seen the store, the listing is partial. Nodes store the nodes that they have seen with one
region too. Releases up to 0.3.0 do not, so a stop that both upgrades and adds the region is covered only until the first earlier node starts.

**Cost.** Until each region of the topology has started once, a stream without a recording gets 503. After a restart of a whole cell with a
store down, listings of such streams ask every store.

**Test.** `AddedRegionTest.ListingFailsUntilTheEarlierHolderStarts`.

# A second region that started first listed the recordings as empty

Found by independent testing of operations. A deployment with one region was stopped to add another. Until the holder started again, the new
nodes answered its recordings' listings with 200 and no segment.

**Cause.** The index rebuild and the listing check waited only for pairs of stores in different regions. A recording of a single region has one copy.

**Fix.** A rebuilding member casts no vote for a stream without entries while it lacks the catalog of a store that has run, or of a whole
region. An empty listing without a quorum fails while a whole region has never been seen, or while a silent store of another region has run but
this edge has never seen it. At an edge that has seen the store, the listing is partial. Nodes store the nodes that they have seen with one
region too.

**Cost.** Until each region of the topology has started once, a stream without a recording gets 503. After a restart of a whole cell with a
store down, listings of such streams ask every store.

**With an upgrade.** Releases up to 0.3.0 store no seen nodes, so a stop that also upgraded was covered only until the first earlier node started. That node's own listing was empty and
merely partial, even without an upgrade. Each node now stores which stores it has seen with one region and not yet with two, and empty listings and rebuilds wait for them. After an upgrade the set is the node's
whole region. Adding that region to the seen nodes instead would demand repair reports that the older release never sent, and so fail listings that have segments.

If a node has been down since before the upgrade, a stream without a recording gets 503 instead of 404 while its cell has no quorum or after it has restarted as a whole, until that node starts or leaves the topology.

**Tests.** `AddedRegionTest`.

# A reload stops viewers unless all nodes reload within seconds

Found by independent testing of the overlay. When a link was added or a registrar replaced, and the nodes got SIGHUP 5
to 20 s apart, viewers stalled until the last one had reloaded.

**Cause.** Each node derived the watch tree and the root from its own topology file. Two sites could then report to each
other, or to a registrar that had left the cell.

**Fix.** The tree uses the flooded links. The directory adopts a higher cell version from the session protocol and from
its peers' batches, passes it to the session protocol, and announces it to the old and new members. Cost: two fields in
a batch, which older nodes ignore, and at most 14 messages from each node for a change. The cells were not put into
advertisements, since every one of those crosses every link.

**Tests.** `StaggeredReloadTest` and `RegistrarReloadTest` in `tests/relay/staggered_reload_test.cpp`.

# A reload stops viewers unless all nodes reload within seconds

Found by independent testing of the overlay. When a link was added or a registrar replaced, and the nodes got SIGHUP 5
to 20 s apart, viewers stalled until the last one had reloaded.

**Cause.** Each node derived the watch tree and the root from its own topology file. Two sites could then report to each
other, or to a registrar that had left the cell.

**Fix.** The tree uses the flooded links. The directory uses the cells of the session protocol. It first passed them on in its
own batches, but that [spread refused cells](bug-restart-applies-refused-cell.md). The cells were not put into
advertisements, since every one of those crosses every link.

**Tests.** `StaggeredReloadTest` and `RegistrarReloadTest` in `tests/relay/staggered_reload_test.cpp`.

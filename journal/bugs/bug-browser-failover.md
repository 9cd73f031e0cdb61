# A browser viewer stalled at a silent edge, and left a good one after its own outage

Found by independent testing of the clients. Over HTTPS, with a next edge 130 ms away, a paused edge cost over 1 s. An outage of the viewer's own
network of 0.6 s moved it to a distant edge for good.

**Cause.** The viewer closed its connection after 500 ms of silence, whoever was at fault, and only then began four round trips with the next edge.

**Fix.** As in the native library, an overdue pong starts connections to the same and the next edges, and the viewer leaves only for one that has opened.
Otherwise it waits 3 s, and then tries its edge again together with the next one.

**Cost.** A pong that is 30 ms late, with no other message meanwhile, opens connections that are not used. A viewer with one edge reports its silence after 3 s, not 500 ms; its frames are
still `overdue` at once.

**Tests.** `test_viewer_connects_to_next_edge_before_it_leaves_a_silent_one`, `test_viewer_keeps_its_edge_after_an_outage_of_its_own_network`.

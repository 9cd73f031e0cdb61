# Site ids without `id` keys

## Problem

A site's id defaulted to its position in the topology file. Removing a site shifted every later id.
Nodes before the gap accepted the reload and mapped their neighbors' ids to other sites; nodes after it
refused. Holder sets and registrar entries also contain ids, so a restart did not repair that.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Hash the name | Ids have 8 bits, so 90 sites collide, and 0.2.0 and its data use positions. |
| Require `id` keys, or refuse a file that shifts them | Safe, but the documented removal would fail, and every existing file without ids would need an edit. |
| Let `zephyr init` write the ids | Does nothing for a deployed file that is edited in place. |
| Store the ids in the data directory | Handles a reload and a restart. A replaced disk or a new site has no stored ids, takes positions, and never links. |
| Store them, and let a node without them ask its peers | Chosen. |

The query cannot use a link, because the handshake already depends on the ids. It is a datagram of its
own, authenticated with the cluster secret and the set of site names, which 0.2.0 ignores as an unknown
version. A node starts at once with positions. If a peer answers with other ids, the relay starts again
inside its process, which took 7 ms. A wait before the start would have cost every first boot a timeout,
and would have failed for a site that starts before its neighbors have reloaded.

Without an answer, as among nodes of 0.2.0, a node stores its ids once it is healthy, since it has then
reached a quorum under them. Only nodes with stored ids answer.

An id is reused after its site has left. To the other nodes that equals a replaced disk.

## Node indexes

A node's index is also a position, but it is part of the node's name, so it cannot be kept behind the
operator's back. A reload that gives a live node's address to another index is refused instead.

## What failed

The end-to-end test lost a SIGHUP while a relay started again, because each start had its own
`signal_set`. The process now blocks the signals once and reads them from a `signalfd`, which also
keeps a SIGHUP during the first start from killing it.

## Limit

A cluster that changes the order of its sites while nodes of 0.2.0 still run is not protected.

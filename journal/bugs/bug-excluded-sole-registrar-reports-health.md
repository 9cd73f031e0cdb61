# An excluded node that was a cell's sole member reported health

Found by independent testing of operations.

**How it showed.** With two sites in two regions, a node that its site had excluded gave its viewers nothing, answered 200 to `/healthz`, offered
itself in `/v1/edges`, and told no client to move.

**Cause.** Exclusion acted only through an isolated view of the network. A cell's sole member is its own quorum in that view too.

**Fix.** An excluded node reaches no quorum. The reproduction now gets 503, and its clients are told to move.

**Test.** `SoleRegistrarTest`.

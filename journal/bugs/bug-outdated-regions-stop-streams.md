# A node with outdated regions stopped the streams of other nodes

**Found by** independent testing of operations.

**Symptom.** A node that had been down during the removal of a region booted with its former file. It answered 503, but 2 or 3 of 48 viewers at other nodes got
no further frame, and `/v1/edges` offered it.

**Cause.** It remained an owner in its site, and passed watches toward the home cell that its own regions give.

**Fix.** While registrars with other regions leave it no usable cell, a node advertises itself as draining, without clients and without a recovered registrar.
A site's only node stays its owner, so the status also says `has_other_regions`, and its children in a watch tree report to the root's site.

**Cost.** One optional field. Those children can exceed the bound on reports to the root's site, and children of older releases ignore the field.

**Tests.** `OutdatedRegionsTest`.

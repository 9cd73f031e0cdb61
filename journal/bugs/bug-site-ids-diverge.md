# Nodes stored different site ids

**Found by** independent testing of operations, in three forms. None needed a fault.

| Procedure, without `id` keys | Result |
| --- | --- |
| A region is added at a full stop, and is first in the file | The network split for good in 4 of 10 trials, and 3 more overwrote the ids of the old sites. |
| Two sites are added, and one node misses the first reload | It swapped their ids, and acknowledged segments with both copies in one region. |
| Two sites are removed, and one returns with its data | It kept id 4 while its peers used 3, and never linked. |

**Cause.** The ids were a function of the sequence of files that a node had read. Only a node without an id for some site asked its peers,
only nodes with every id answered, and the answer replaced stored ids.

**Fix.** The stored ids are a map that only grows, and that peers exchange continuously, whatever their topology files. A node thus knows a new
site's id before it reads the file that names the site. A removed site's id stays reserved. The id of a new site is stored only after the node has
been healthy for 1 s. A new deployment cannot be told from a new region that starts first, so ids from positions are provisional until every site
has been reached. Peers whose stored ids contradict each other keep them, get no link, and log the site.

**Cost.** The exchange has a new protocol, which 8b53ca3 ignores. `site-ids.toml` has the optional key `is_provisional`, which 8b53ca3 ignores too.
A node sends two queries per second. A node of 8b53ca3 reuses free ids and does not answer, so sites must not be added, nor disks replaced, during
an upgrade of a topology without `id` keys.

**Tests.** `SiteIdExchangeTest` has each procedure, and replaces the tests of the old protocol, with the same cases of foreign, damaged and replayed
datagrams. `test_node_with_contradicting_site_ids_gets_no_link` shows the refusal. `TopologyFileTest.SitesKeepTheirIds` now expects a fresh id
for a site that replaces another.

**Not fixed.** A relay of 5e72855 takes ids from positions. If sites are removed or reordered while it runs, nothing in a later release can correct it.
It reads no message about ids, and upgraded nodes that followed its shift would misread their stored holder sets. The expected failure is
`test_site_is_removed_while_oldest_release_runs`.

# The first node of a dead site is excluded for 35 s beside older neighbors

Found by independent testing of upgrades. The site's last advertisement omitted the node, and it stayed unhealthy until that
advertisement was overdue.

**Cause.** The node takes a link that its neighbors advertise as up for proof that the advertised nodes are alive. Version 0.3.0
advertises a link as up for a channel to any node, also to the returning one.

**Fix.** A node that no advertisement has named since its boot also replaces the advertisement if the neighbors advertise every link as
down or just recovered. Cost: if the other nodes are alive after all, they replace it again, once for each boot.

**Test.** `test_upgraded_node_restarts_its_dead_site_beside_older_neighbors`.

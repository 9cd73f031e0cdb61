# A peer's unusable address is kept, and names that time out delay all others

Found by independent testing of dependencies. A node that returned at a new address stayed without channels until a
reload. Four names without a DNS answer delayed the link between two healthy sites by 81 s.

**Cause.** A peer counted as connected if its site had a link. One thread resolved all names in sequence, and a failure
to start it ended the relay.

**Fix.** The channel's own state decides. Each site has up to eight independent groups of names, and numeric addresses
need no thread. A thread that cannot start is a failed lookup. Cost: up to eight short-lived threads for each linked
site.

**Tests.** `test_peer_is_resolved_again_while_another_node_of_its_site_is_connected` and
`test_names_that_time_out_delay_no_other_site` in `tests/e2e/test_backbone_addresses.py`.

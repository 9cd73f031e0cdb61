# After `zephyr recover`, no segment was acknowledged

Found by independent testing of the operator procedures. Every node restarted, one member stayed down, and the loss was declared. All nodes were healthy, but publishers got 0 of 5 acknowledgements.

**Cause.** The declaration reached only the registrars. The catalog and the event log still needed every member.

**Fix.** The declaring node advertises it until 10 s after its registrars have recovered. A shard or log of its cells then recovers from all reachable members, if they are a majority. `zephyr status` names shards that do not vote.

**Test.** `test_declaration_restarts_the_catalog_without_an_absent_member`.

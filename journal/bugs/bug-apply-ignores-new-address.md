# `topology apply` dropped a new address at a node with local addresses

Found by independent testing of the operator's tools. The command printed `no difference` and exited with 0.

**Cause.** `node.local_backbone_addresses` masked the addresses of every file.

**Fix.** It applies to the node's own file only.

**Test.** `ChangeSafetyTest.AppliedFileChangesAnAddressAtANodeWithLocalAddresses`.

# A renumbered node never rejoined if its predecessor had another port

**Found by** independent testing of operator procedures.

**Symptom.** The last node of a site took the index of a removed one, as the guide says, and stayed without peers. So did a node whose port had changed while it was stopped, if its file was the output of `zephyr topology show`.

**Cause.** The default of `backbone.listen` came from the stored topology, which has the former address for that index. The peers send the next version only to the new one. A file of a later version than the stored one was ignored.

**Fix.** Such a file gives the address. Without one, a node that has received its document as the last node of its site keeps that node's address, unless its data directory is a copy.

**Cost.** A node that gets a new port and has no new file still needs `backbone.listen`; nothing on its host names the port.

**Tests.** `test_renumbered_node_rejoins_at_its_own_address`.

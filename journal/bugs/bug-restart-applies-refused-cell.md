# A restart applied a cell that the running nodes had refused

Found by independent testing of operations.

**Symptom.** Two publishers of one stream were accepted at once, and the generation fell. One node had restarted with a cell of three
new members, or with a default cell that added sites had changed. The reload that added such a site was refused. After a full stop, a
superseded ticket resumed while the former members were down.

**Cause.** Only a reload was checked, and only against the node's own previous file. A boot trusted the file. Sessions, the directory
and the index each spread any higher version.

**Fix.** `CellAgreement` alone decides the cells, and the directory and the index read them from the view. Nodes store them. A file's
cells are provisional at a boot: a running node overrules them, and the file then counts as a reload. Without one, a changed cell
needs a member of every quorum of the former cell to have stored the change and handed over its entries. A term orders such changes,
because an operator may lower the version. A reload leaves a default cell as it is.

Refusing to start was rejected: a crash after a refused reload would keep the node down. Asking only the reachable nodes was
rejected: a partition looks like a full stop.

**Cost.** After a full stop with a change, a cell needs half of its former members running or removed from the topology, and about
1 s more. Registrars exchange a report with every node at each boot and change; a 0.3.0 node never answers and gets one every 2 s. There
is a new metadata key. A deployment that grows from two sites by reload keeps its single registrar, with a warning, until the cell
is listed or all relays stop.

**What cannot be fixed.** New nodes that form a whole cell and have never reached an older node see exactly what the first nodes of a
new deployment see. A node that still runs 0.3.0 trusts its file.

**Tests.** `tests/session/cell_change_test.cpp`, `CellMoveTest.RefusesASupersededTicketWhileEveryFormerMemberIsDown`,
`StaggeredReloadTest.KeepsADefaultCellThatAnAddedSiteWouldChange`.

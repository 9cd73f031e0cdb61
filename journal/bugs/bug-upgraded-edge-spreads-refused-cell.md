# An upgraded edge spread a cell that the older nodes had refused

Found by independent testing of the cell agreement. While only a non-member was upgraded, the older nodes refused the reload of an invalid
cell, and then adopted it. A restart of that node with the file did the same.

**Cause.** Older members send nothing to an idle edge, so its cell stayed provisional. A reload replaced such a cell unchecked, and older
releases adopt a higher version from any message.

**Fix.** The reload is checked unless every live member takes part in the agreement. A provisional cell travels in a field that older
releases ignore; they see the default cell with version 0, and answer with their own. A node sends heartbeats to members without a report until one answers.

**Cost.** If the first upgraded node boots with a file that adds both a site and a registrar, it waits for the reload of the older nodes.

**Tests.** `MixedReleaseTest.UpgradedEdgeRefusesAnInvalidReload` and `UpgradedNodeThatRestartsWithAnInvalidCellUsesTheRunningOne`.

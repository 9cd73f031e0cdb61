# Open bugs of the cell agreement

Found by independent testing of the cell agreement, on real processes. 0.3.0 has none of them. No fix has been tried.

| Trigger | Result | Cause |
| --- | --- | --- |
| A stop with a change of cells, a rollback, a change of cells under 0.3.0, a second upgrade | The obsolete stored cell returns; with one member it accepts a second publisher | `merge_cell` ranks the stored term above a higher version from a node that sends no term. |
| A reload of an invalid cell while only a non-member is upgraded | The older nodes refuse it, and then adopt it | That node's cell is provisional, and `resolve_cell` does not validate such a cell. |
| A restart of every node, after an edge has missed two replacements whose old members are down and still in the topology | No registrar votes | The edge reports its cell as a former one, and the registrars wait for its members. |
| A rollback after a reload that added a site | The node stays unhealthy | 0.3.0 derives another default cell from the file. |

# Epochs across a change of regions or cells

[Incarnations](incarnations.md) have replaced the wall clock of this design.

## Problem

A name without a prefix hashes to a cell. After a region was added, 3 of 8 names had a new home that knew nothing of them,
started at generation 1, and replayed their newest broadcast first. Their recordings were also missing from the new index until the stores had
registered them again. Removing or renaming a region, replacing a cell's members during a stop, and losing a cell's metadata are the same fault.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Every generation is at least the wall clock | Five lines, but every epoch would depend on clocks that may step freely, and every packet grows by 4 to 5 bytes. |
| A number in the topology that the operator raises | Forgetting it loses the order silently. |
| Hand each moved entry to its new cell | Exact, but a removed region takes its entries along, and a node alone has nobody to ask. |
| A new cell waits for all the others | It cannot tell a new region from a new deployment, whose first boot would then need every region. |
| Skip the survey if the stored regions are unchanged | A region that is removed and later returns with its old disks sees no change. |
| **A cell that restarts as a whole asks every node for its highest generation; the clock only fills in for missing answers** | Chosen. |

One number for the whole deployment is enough, since generations need only rise. It travels in every session message, so the members agree
and a ticket still takes one round trip. A member that recovers from a quorum inherits it. Older relays never say that they are
surveying, so a rolling upgrade of a cell of three or more leaves the floor at 0.

The index does the equivalent: it reads the stores' catalogs, and lookups ask every store meanwhile.

## What remains

- If no reachable node knows the earlier generation *and* the wall clock is behind it, the generation can be lower.
- A ticket from before the change is still accepted. If its publisher slept through a later broadcast that has since ended, it resumes with its old
  epoch. Refusing such tickets would end the broadcast of every native publisher whose name has moved.
- A rebuilt index lacks an extent while all of its holders have been down since the restart. It first answered "no recording" when a
  new region started before the old ones, so a stream without entries now has no quorum until the unread stores are in one region. A stream with other
  extents on reachable stores is still listed without that extent: failing it would also fail a new deployment whose sites start over days.

# The handover of a leaving node

## Problem

Independent testing showed three ways in which an unforced change lost data: a failure shortly before it, two holders in one region, and an event log that was still being copied.
The planner checked once, at the start of the change, and inferred safety from the layout and from a flag that only a version set; see [the configuration](configuration.md#removing-both-holders).

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| When to check | Ask the nodes before the commit | The steps can last minutes, and a holder can fail meanwhile. `topology check` and a reload would become asynchronous. |
| | Before the step that drops the nodes | Chosen. The earlier refusals stay, because they are cheap and name the remedy at once. |
| What a running node proves | Two copies elsewhere | A removal would last as long as the whole repair, and never end if one region remains. |
| | One copy at a remaining node | Chosen. The guide still keeps the disks until repair is complete, and the catalog now counts what no node has. |
| Who counts | A pass over every extent | A catalog read and a request for each extent. |
| | The repairer's count, with two leaving nodes not independent | Chosen. That one rule also governs acknowledgements and the choice of stores, and only extents without such a copy are visited. |
| How the count travels | Every node advertises it | Each failure would flood advertisements. |
| | Only a leaving node does, in the existing flag | Chosen. The flag is never older than the node's version. |
| A node that stops while it leaves | It leaves at once, as before | A restart or a partition would then discard last copies. |
| | The catalog's count decides, 2 s after the stop | Chosen. The document records `--force`, so that the steps of a forced change do not wait for the same count. |

A leaving store is the last choice for new segments, not excluded: the only store of a second region must keep acknowledging until its successor runs.

## What remains

The proof is as current as the failure detection. If the remaining holder fails just before the last step, the removed disk has the last copy. `zephyr status` then shows it as unreachable, or as having no copy in the topology.

`RandomTopologyEditTest` applies random edits with one fault or late nodes, discards the removed disks as soon as a change is complete, and applies the previous topology again.

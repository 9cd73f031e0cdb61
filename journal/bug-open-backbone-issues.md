# Open backbone bugs without a new attempt

Each has an expected failure and a row in the README's known issues.

| Test | What is known |
| --- | --- |
| `viewer_failover_overloads_best_path`, `replay_damages_live_on_degraded_link` | Found by independent testing. The scripts describe the cases. |
| `KnownIssueLosesOnlyShedFramesWhenTheCapacityDrops` | See [overload control](overload-control.md). |
| `QueueingNodeDeliversOrMovesItsPublisher` | See [slow nodes](slow-nodes.md). |

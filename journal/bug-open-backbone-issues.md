# Open backbone bugs without a new attempt

Each has an expected failure and a row in the README's known issues.

| Test | What is known |
| --- | --- |
| `resumed_viewers_bypass_report_limit` | `Directory::send_expedited_watch` is limited per site, not per stream, so the registrars' load grows with the number of sites. A site that receives the stream could omit it, but would lose its prompt keyframe request. |
| `storage_ignores_spare_path`, `viewer_failover_overloads_best_path`, `replay_damages_live_on_degraded_link` | Found by independent testing. The scripts describe the cases. |
| `TransitFailureLosesNoFrameBesideAnIdlePath` | See [local repair](local-repair.md). |
| `KnownIssueLosesOnlyShedFramesWhenTheCapacityDrops` | See [overload control](overload-control.md). |
| `QueueingNodeDeliversOrMovesItsPublisher` | See [slow nodes](slow-nodes.md). |

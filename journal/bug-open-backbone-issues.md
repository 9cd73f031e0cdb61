# Open backbone bugs

Each has an expected failure and a row in the README's known issues.

| Test | What is known |
| --- | --- |
| `viewer_failover_overloads_best_path` | Found by independent testing. Each ingest node counts only the load that it has just placed itself. Multiplying that by the site's nodes split the streams at first, but left peaks of 1.6 to 3.7 times the capacity (2.9 to 3.2 before). On those busy cores the script's packet router delayed every link by up to 280 ms, so the streams left the longer path again; repeat it on idle ones. |
| `replay_damages_live_on_degraded_link` | Found by independent testing. Live frames are lost in the first 2 s: storage starts at the configured rate, and the queue overflows within one round trip. It needs a slow start for storage, which was not tried. |
| `KnownIssueLosesOnlyShedFramesWhenTheCapacityDrops` | See [overload control](overload-control.md). |

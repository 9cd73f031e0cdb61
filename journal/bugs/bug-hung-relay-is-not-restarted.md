# A relay that hung at light load, or failed five times, stayed down

The first was a documented limit; the second was a lead from independent testing of operations.

- A shard's thread watched the control thread, and at light load there is none. The watchdog now has its own thread, which
  wakes four times a second. Test: `ShardPoolDeathTest.AbortsIfTheControlThreadHangsWithoutShardThreads`.
- With `RestartSec=1`, a cause that lasts 5 s reaches systemd's default limit of five starts in 10 s. The unit now has no limit, so a relay
  with an invalid configuration logs its error every second. Test: `test_service_restarts_without_a_start_limit`, which reads the
  unit; it was not run under systemd.

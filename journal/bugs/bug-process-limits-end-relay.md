# A resource limit or an early reload ended the relay

Found by independent testing of dependencies.

- SIGXFSZ killed the relay at `RLIMIT_FSIZE`. It is ignored now, so the write fails as on a full disk.
  Test: `test_file_size_limit_is_a_write_error` in `tests/e2e/test_process_environment.py`.
- At the task limit, each thread that starts on demand threw. Shards now stay on their threads, the segment log and the heap reserve do without one,
  and SRT's poller tries again. Test: `test_task_limit_does_not_end_relay`, for the shards and SRT. Not covered: the thread that stores changed
  site ids; and an SRT address whose first caller meets the limit is not served until a restart, which the log reports.
- SIGHUP kills the process while the dynamic loader runs, before any of our code. The unit now restarts it then
  (`RestartForceExitStatus`), which applies the new configuration. This was not run under systemd. Without systemd it stays open
  (`early_reload_ends_relay`): only the parent process can block a signal before the `exec`.

**The early SIGHUP, later.** No process can block a signal before its first instruction, and a wrapper that blocks it has the same window. The unit now has `Type=notify`,
so systemd treats the relay as started only once it has blocked the signal. `test_service_manager.py` plays the manager; the unit has not been run under systemd itself.

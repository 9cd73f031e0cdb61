# A file size limit or an early reload ended the relay

Found by independent testing of dependencies.

- SIGXFSZ killed the relay at `RLIMIT_FSIZE`. It is ignored now, so the write fails as on a full disk.
  Test: `test_file_size_limit_is_a_write_error` in `tests/e2e/test_process_environment.py`.
- SIGHUP kills the process while the dynamic loader runs, before any of our code. The unit now restarts it then
  (`RestartForceExitStatus`), which applies the new configuration. This was not run under systemd.

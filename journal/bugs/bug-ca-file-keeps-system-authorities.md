# `--ca-file` did not replace the system's authorities for HTTPS

Found by independent testing of dependencies: `zephyr status` sent its admin token to a server that only a system authority vouched for.
Debian's libcurl has a default `CURLOPT_CAPATH` beside `CURLOPT_CAINFO`. With a `ca_file` it is now cleared.

Test: `test_ca_file_replaces_system_authorities` in `tests/e2e/test_process_environment.py`.

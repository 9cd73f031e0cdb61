#!/usr/bin/env bash
# Runs the tests of build/thread, and fails if any process has written a ThreadSanitizer report.
# Exit codes do not suffice, because the tests kill most relays.
set -euo pipefail
cd "$(dirname "$0")/.."

report_directory=$PWD/build/thread/reports
rm -rf "$report_directory"
mkdir "$report_directory"
export TSAN_OPTIONS="log_path='$report_directory/report'"
TSAN_OPTIONS+=" suppressions='$PWD/tests/thread-sanitizer.supp'"
# The storage tests let a child process crash on a damaged database.
TSAN_OPTIONS+=" handle_segv=0 handle_sigbus=0"
export ZEPHYR_BINARY=$PWD/build/thread/zephyr

exit_code=0
ctest --preset thread --parallel "$(nproc)" || exit_code=1
/usr/bin/python3 -m pytest tests/e2e/race_workloads.py --numprocesses $((($(nproc) + 7) / 8)) ||
  exit_code=1
if [[ -n $(ls "$report_directory") ]]; then
  tail -v -n +1 "$report_directory"/*
  echo "ThreadSanitizer wrote the reports above to $report_directory" >&2
  exit_code=1
fi
exit $exit_code

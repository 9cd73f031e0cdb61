# The alert for the control thread added up all backbone threads

**Found by** independent testing of operations: the rule's value was 0.81 while the control thread was 27% busy.

**Cause.** `zephyr_core_busy_seconds_total` became a sum when the backbone got threads.

**Fix.** The rule reads the new `zephyr_control_busy_seconds_total`.

**Test.** `test_control_thread_alert_ignores_backbone_threads`.

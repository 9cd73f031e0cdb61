# The relay reported its readiness before it had read its configuration

**Found by** independent reading of the packages.

**Symptom.** `systemctl restart` would succeed for a relay that exits at once.

**Cause.** `READY=1` was sent as soon as the signals were blocked.

**Fix.** It is sent once the listeners are bound, or before the wait for a deployment to join.

**Cost.** `systemctl start` takes as long as loading the disk, so the unit has no start timeout.

**Tests.** `test_relay_that_cannot_start_sends_no_notification`.

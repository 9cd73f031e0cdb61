# systemd would kill a relay during a long drain

**Found by** independent reading of the packages.

**Symptom.** With `node.drain_timeout_s` near 90 s, the default stop timeout ends the relay before it has recorded its open segments.

**Cause.** The unit had no `TimeoutStopSec`.

**Fix.** The unit has no stop timeout; the relay's own stop is bounded. This was not run under systemd.

**Cost.** A relay that hangs in its stop must be killed by hand.

**Tests.** `test_service_manager_cuts_no_start_or_drain_short`.

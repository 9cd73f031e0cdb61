# An upgraded edge stays unhealthy while all registrars are older

Found by two end-to-end tests that mix releases, after `CellAgreement` was added. A node that is no registrar answered 503 for good
if it was upgraded before every member of its cell.

**Cause.** The health check required an established cell, which a non-member learns from the members' reports. Releases up to 0.3.0
send none.

**Fix.** A provisional cell fails the health check only if one of its members takes part in the agreement.

**Tests.** `test_released_relay_receives_video_at_small_mtu` and
`test_decorated_cluster_secret_is_refused_with_a_remedy_that_keeps_the_cluster`; both time out without the fix.

# A viewer is told `overdue` while its relay starts

Found by ten end-to-end tests after [the fix of the recovery flag](bug-recovery-is-one-flag-for-all-cells.md). `zephyr watch` at a
relay that had just started logged "frames are overdue" for a stream that nobody could have published.

**Cause.** The edge took every missing quorum for an unknown state. If the members are live and recovering, the state is known: no
node has a quorum, so no session exists.

**Fix.** The state is unknown only if the recovered and the unreachable members together are a quorum.

**Test.** `PartialFailureTest.StreamStateIsKnownWhileAllRegistrarsAreLiveAndRecovering`, and `test_quic_transport.py`.

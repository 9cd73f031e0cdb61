# A trace missed a broadcast during which its root was cut off

Found by independent testing of operations.

**Cause.** The trace read only the root's record, and a claim reaches only a quorum.

**Fix.** It takes the highest record of a quorum, or of the live members if they are fewer. That costs a query to each member.

**Test.** `tests/e2e/test_trace.py`.

# A resumed node's complete live list omitted streams

**Found by** independent testing of the control API.

**Symptom.** An ingest node was absent for 3 s, and returned while another node was paused. As that resumed, its live list had `is_complete` and none of the first node's streams.

**Cause.** A node that has been absent for longer than a lease is not queried. The collector counted its own pause toward that absence.

**Fix.** An absence counts only from the end of the collector's last pause.

**Cost.** While a node is down, a list takes up to 1.3 s just after a pause of over 300 ms. It is incomplete for that time if the collector has never seen that node.

**Tests.** `LiveListTest.QueriesANodeThatMayHaveReturnedDuringThePauseOfTheCollector`.

# A complete live list omitted a stream that changed its edge

Found by independent testing of client histories.

**Symptom.** 10 of 24 lists that overlapped a `zephyr_switch_edge` lacked the stream, and said that they were complete.

**Cause.** Each node reported the sessions that it had at its own reply. The new edge answered before its acceptance, and the old one after its revocation.

**Fix.** A query has the age of its collection. An edge also reports the sessions that it has handed over since 1 s before that start; the collector already keeps the latest session of each name.

**Cost.** A native publisher that loses its connection stays listed for 1 s more.

**Test.** `HandoverReportTest`.

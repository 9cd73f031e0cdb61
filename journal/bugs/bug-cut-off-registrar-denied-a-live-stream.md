# A cut-off registrar said that a live stream was not live

Found by independent testing of the control API.

**Symptom.** Timed metadata got 409 at a cut-off registrar for the whole partition, so a backend dropped the items.

**Cause.** `StreamTracer::find_record` returned the record once every reachable registrar had answered, also if they were no quorum.

**Fix.** It fails without a quorum, which is status 503.

**Cost.** A trace at such a node fails too.

**Test.** `test_cut_off_registrar_does_not_deny_a_stream`.

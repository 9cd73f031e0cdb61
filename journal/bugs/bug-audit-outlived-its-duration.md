# An audit outlived its duration

**Found by** a run of the whole test suite.

**Symptom.** The audit with deletions never ended: one replay client kept sampling for 5 minutes after all others had stopped.

**Cause.** Inferred from the record. That client alone used `asyncio.wait_for`, which in Python 3.11 discards a cancellation that arrives just as its result does.

**Fix.** The audit uses `asyncio.timeout`, with the same limits.

**Cost.** None.

**Tests.** None: it takes a reply in the same iteration as the end of the run.

# Deleting a long recording could reach the watchdog

Found by independent testing of the catalog.

**Symptom.** A deletion of 400,000 segments blocked the storage thread for 1.2 s.

**Cause.** One trim computed the timeline of all positions, and copied the record. With the replay cursor parsed only once, that still took 1.6 s for 2 million and 6.5 s for 8 million.

**Fix.** A deletion trims 524,288 positions at a time.

**Cost.** One more round trip for each step.

**Tests.** `TrimStepTest`. The tests of deletions also passed once with steps of one position.

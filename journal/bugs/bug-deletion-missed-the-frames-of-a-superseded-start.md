# A deletion missed the frames of a start that was superseded during its copy

**Found by** independent testing of deletions; a regression of [the fix that keeps those frames](bug-superseded-start-lost-its-frames.md).

**Symptom.** With two sites, the deletion of such a broadcast by the generation of its events had `is_erased`, and its frames stayed in a recovered recording.

**Cause.** They were spooled before the acceptance, and so under generation 0.

**Fix.** If the start is an event, the edge writes the frames again under its epoch. A publisher that leaves during the copy had the same fault.

**Cost.** The storage thread refers to the frames until the claim is decided; the worker holds their payloads anyway.

**Tests.** `TwoSiteEventTest.StartThatIsSupersededDuringItsCopyKeepsItsFrames`.

# A recording was completed with too few segments

**Found by** two simulator tests, when a change of the reports' timing shifted their phase. The earlier timing fails in 1 of 72 phases too.

**Symptom.** An edge returned from a partition with three unstored segments. `recording.completed` counted two of the broadcast's four, and no further event followed.

**Cause.** The monitor read a final seal beside two entries without bytes. From the code we infer why: a sole local copy stops being pending even if its commit has failed, because repair commits it later, so the seal can overtake it.

**Fix.** If a sealed recording has an entry without bytes, the monitor first asks the ingest nodes for uncommitted segments, as it does without a seal. A segment that has no entry at all is not covered.

**Cost.** The completion of a recording with a gap takes a further round trip, or waits until an absent ingest node returns or counts as lost.

**Tests.** `BroadcastEventTest.ListingDoesNotCompleteTheRecordingOfAnAbsentEdge` and `FurtherCompletionCountsTheSegmentsOfACutOffEdge` failed before the fix. They reach the race only in some phases.

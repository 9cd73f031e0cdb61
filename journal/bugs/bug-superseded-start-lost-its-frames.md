# With two sites, a publisher that was superseded during the copy of its start lost its frames

**Found by** a review of [that copy](bug-publisher-that-leaves-during-the-copy-has-events.md).

**Symptom.** The frames that an encoder had sent before its acceptance were neither in the replay nor in a recovered recording.

**Cause.** Such a publisher is accepted and closed in one step. The acceptance discarded the spooled frames, which the worker publishes again, and the close then dropped those.

**Fix.** They become a recovered recording, as for any publisher that is superseded before its acceptance. A stop still discards them.

**Cost.** None.

**Test.** `TwoSiteEventTest.StartThatIsSupersededDuringItsCopyKeepsItsFrames`.

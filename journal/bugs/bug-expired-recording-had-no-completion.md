# A recording that expired before its check had no `recording.completed`

**Found by** a review of the events' limits.

**Symptom.** With a retention of 5 s and an outage of the cell, a recorded broadcast had a start and an end, and no third event.

**Cause.** The monitor counted the remaining segments, and took none for a broadcast without a recording.

**Fix.** It also posts the event if retention has moved the trim point into or past the broadcast. The totals are those of the remaining segments, as for any long recording, so they are 0.

**Not chosen.** Delaying the trim until the event would keep media beyond its retention, and for ever if the event log had lost the broadcast. Keeping the totals of trimmed broadcasts would grow every record.

**Cost.** A broadcast without a recording also gets that event if a later one of its name has expired before its check.

**Test.** `ShortRetentionEventTest.RecordingThatExpiresBeforeItsCheckCompletes`.

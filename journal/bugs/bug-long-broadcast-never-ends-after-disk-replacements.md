# A long broadcast got no end after its registrars were replaced

Found by independent testing of the control API. A broadcast of 37 h got neither `broadcast.ended` nor `recording.completed` once each registrar had a new disk.

**Cause.** A member copied no start of over 36 h, and ignores an end without a start. After 48 h no log has the start at all.

**Fix.** A member copies every event that it cannot have trimmed. Once for each boot it also copies the index entries of running broadcasts whose starts are trimmed. Appending those starts again was rejected, because backends would get them every 48 h.

**Test.** `EventTransferTest.BroadcastEndsAfterItsStartHasExpiredAndEveryDiskWasReplaced`.

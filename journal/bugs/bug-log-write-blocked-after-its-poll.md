# A log write could block after its poll

**Found by** reading the fix for [a full log pipe](bug-blocked-log-freezes-relay.md).

**Symptom.** A relay froze if its terminal had less room than a message, or if another process filled the shared pipe first.

**Cause.** `poll` promises no room to a later write, and `O_NONBLOCK` would have affected the other processes.

**Fix.** The relay opens a pipe or a terminal again, which gives it a description of its own, and makes that non-blocking.

**Cost.** A message can be cut off. A socket, or another user's pipe, cannot be opened again and keeps only the poll.

**Tests.** `NonBlockingLogSinkTest.ReturnsIfAWritableDescriptorTakesOnlyAPartOfAMessage`.

# A backlog makes `recording.completed` minutes late

**Found by** independent testing of the limits.

**Symptom.** After the death of a site with 20,000 broadcasts, the event took 81 to 122 s instead of 32 s, and up to 22 s for other broadcasts.

**Cause.** One scan per second took 1,000 checks, and each broadcast needed six, however late they were.

**Fix.** A scan follows the last at once while checks are due, and overdue checks are skipped. The same case takes 32 to 39 s, and up to 6 s.

**Cost.** More catalog reads per second during a backlog; at most 1,000 are pending, as before.

**Test.** None; the case needs 20,000 broadcasts.

# A journal that was restored late delayed the expiry of later broadcasts

Found by independent testing of storage.

**Symptom.** With a retention of 30 s, a later broadcast of the name expired after 61 s.

**Cause.** The restored segment had the age 0, and a trim needs every earlier segment to be due.

**Fix.** The trimmer gives a segment at least the age of every later broadcast.

**Cost.** None.

**Tests.** `RetentionTest.JournalThatIsRestoredLateDelaysNoLaterBroadcast`.

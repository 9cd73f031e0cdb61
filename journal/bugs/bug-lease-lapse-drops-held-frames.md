# A lease lapse of a few seconds left a hole in the recording

A known limit, reproduced by independent testing of client histories: a 4 s cut of a 6 Mbit/s RTMP publisher's edge.

**Cause.** The edge held 256 frames or 2 MiB per publisher, and for 2 s after a publisher had left, although a session
survives a lapse of 5 to 20 s. RTMP, SRT and WHIP publishers cannot send frames again.

**Fix.** Such a publisher's frames are held up to 256 MiB, and until the session resumes or is closed. Viewers still get
their gap 2 s after the publisher leaves. The cost is up to 1 GiB more memory per node during a lapse.

**Sessions that never resume.** Their frames were still dropped, because only a lease showed that no newer session had been accepted. The edge now keeps them and
sends an epoch query. Each registrar answers that it knows no higher epoch, or since when it does. The quorum of any acceptance shares a member with
the answering one, so frames before the earliest of those times are recorded, under the session's next indexes. A registrar of 0.3.0 takes the query for a claim:
its vote or `REFUSAL_ENDED` is the same evidence, and its `REFUSAL_SUPERSEDED` drops the frames.
It answers only after the release of the session, so the edge repeats that for as long as the query.
The cost is two optional protocol fields, 40 bytes per name at a registrar, and heartbeats and held memory for the length of the partition.

**Still open.** A registrar has the time of one change of epoch, in memory. An exact answer would need every name's history on disk, with times that
survive a reboot, which monotonic clocks do not give. The frames themselves are only in memory.

**Tests.** `LongLapseTest.AdmitsEveryHeldFrameWhenTheLeasesResume`, `TakeoverTest.RecordsHeldFramesOfASessionThatNeverResumes` and
`RecordsOnlyTheHeldFramesThatPrecedeATakeover`, `EpochQueryTest`; `KnownIssueRecordsHeldFramesAfterTwoTakeovers`, expected to fail.

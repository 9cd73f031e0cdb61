# A lease lapse of a few seconds left a hole in the recording

A known limit, reproduced by independent testing of client histories: a 4 s cut of a 6 Mbit/s RTMP publisher's edge.

**Cause.** The edge held 256 frames or 2 MiB per publisher, and for 2 s after a publisher had left, although a session
survives a lapse of 5 to 20 s. RTMP, SRT and WHIP publishers cannot send frames again.

**Fix.** Such a publisher's frames are held up to 256 MiB, and until the session resumes or is closed. Viewers still get
their gap 2 s after the publisher leaves. The cost is up to 1 GiB more memory per node during a lapse. Frames of a session
that never resumes are still dropped: without a lease, nothing shows that no newer session had been accepted
(`KnownIssueRecordsHeldFramesOfASessionThatNeverResumes`). Not tried: the edge keeps the frames, and claims with the session's ticket and a higher
attempt once a quorum answers. An acceptance would be that evidence, but an encoder that has reconnected elsewhere makes the claim fail.

**Test.** `LongLapseTest.AdmitsEveryHeldFrameWhenTheLeasesResume`.

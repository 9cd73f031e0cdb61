# Session bugs that remain open

Each has an expected failure.

| Test | Cause | What a fix needs |
| --- | --- | --- |
| `lease_lapses_on_longer_path` | The edge asks for a longer lease only after a renewal, so the lease resumes after [three of the new one-way delays](bugs/bug-lease-lapses-on-longer-path.md). | Earlier evidence that the edge still receives. Asking at once saves one of the three, but delays the takeover from an edge that does not. |
| `srt_first_keyframe_expires` | The ticket and the claim together take longer than the SRT latency plus the rest of the first frame's deadline. | A message that makes an SRT caller wait, which the protocol lacks. The claim already [starts as early as it can](bugs/bug-srt-claim-waits-for-receive-buffer.md). |
| `DistantNextEdgeStallsViewersForUnderOneSecond` | The stall is the client's 500 ms, a round trip to the quorum, and the longer path to the viewers. | A quorum nearer to the edge; no session can be accepted in less than that round trip. In the test, 500 ms, 2 × 166 ms to the second-nearest member and 173 ms to the viewer add up to 1,005 ms; the measured stall is 1,054 ms. |

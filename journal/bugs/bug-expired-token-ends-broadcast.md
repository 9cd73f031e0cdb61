# An expired token could end another publisher's broadcast

Found by independent testing of access control.

**Symptom.** A client with an expired token and an unused ticket sent `Claim`, and `Close` with `ends_stream` before the
refusal. The running publisher was closed as superseded.

**Cause.** Registrars check that a claim may resume, but merge any ended epoch, and the edge released the unaccepted claim as ended.

**Fix.** The edge releases a resume-only claim as ended only after its acceptance. That also holds with registrars of earlier releases.

**Cost.** If such a publisher ends its own broadcast in the middle of a failover, the orphan timeout ends it 10 s later.

**Test.** `ClaimTest.UnacceptedResumeOnlyClaimEndsNoBroadcast`.

# A token opened another stream with the same id

Found by independent testing of access control.

**Symptom.** Tokens for one of two names with the same 64-bit id got the other's live frames and recording, and its
authorized viewers were refused on that worker.

**Cause.** Only registrars and a worker's table compared names. Frames and stored segments were found by id.

**Fix, live.** A session's `connection_id`, which every frame and record carries, has a tag of its name (`base/session_tag.h`). A worker
ignores sessions with another name's tag, and evicts the viewers that wait under the wrong name. A name in the directory's records
was rejected, because frames can overtake a record.

**Fix, replay.** A read or a listing names its stream, and a store, which has each extent's name, omits those of another name. An
edge shares a fetch only among requests with the same name. A store or an edge of an earlier release does not compare names.

**Cost.** The `connection_id` has 24 random bits, not 64; they only order two claims with the same ticket and attempt. A colliding name
matches one session in 65,536. Sessions at an ingest node of an earlier release have no tag and no protection, and one in
16 million of them looks tagged, so upgraded edges refuse its viewers.

**Still open.** A colliding name can delay or disturb the other's delivery: it can hold a worker's entry until the broadcast starts, and
one with another home cell can misdirect a node's watch, or be published itself.
Admitting both names at a worker would not suffice: a node has one watch per id, at the home cell of one name, so the other viewer would wait
without an error. The directory would have to watch by name, which was not tried.
Expected failure: `KnownIssueAdmitsViewerWhileAnotherWaitsForACollidingName`.

**Tests.** `ViewerQuotaTest.ViewerOfCollidingNameGetsNoFrameAndIsEvicted`, `ClaimTest.TagsEpochWithItsName`,
`ReplayTest.HidesRecordingFromOtherNameWithSameId`.

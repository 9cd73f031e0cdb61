# A token opened another stream with the same id

Found by independent testing of access control.

**Symptom.** Tokens for one of two names with the same 64-bit id got the other's live frames and recording, and its
authorized viewers were refused on that worker.

**Cause.** Only registrars and a worker's table compared names. Frames and stored segments were found by id.

**Fix, live.** A session's `connection_id`, which every frame and record carries, has a tag of its name (`base/session_tag.h`). A worker
ignores sessions with another name's tag, and evicts the viewers that wait under the wrong name. A name in the directory's records
was rejected, because frames can overtake a record.

A viewer that resumed on a lower rendition still got the other name's frames, if all viewers of that name at the worker were on lower renditions:
`open_rendition` compared ids. It now compares names (`ViewerQuotaTest.OpensNoRenditionOfACollidingName`; found by review).

**Fix, replay.** A read or a listing names its stream, and a store, which has each extent's name, omits those of another name. An
edge shares a fetch only among requests with the same name. A store or an edge of an earlier release does not compare names.

**Cost.** The `connection_id` has 24 random bits, not 64; they only order two claims with the same ticket and attempt. A colliding name
matches one session in 65,536. Sessions at an ingest node of an earlier release have no tag and no protection, and one in
16 million of them looks tagged, so upgraded edges refuse its viewers.

A colliding name could still delay or disturb the other's delivery: it could hold a worker's entry until the broadcast started, and
one with another home cell could misdirect a node's watch, or be published itself.
We tried a worker's table with one stream per name, on six relays. With one home cell, the second name's viewer then got its 122 frames.
With `europe.2a25b54e61ed8bd2` and `asia.3f90a97e02c301af` it got neither a frame nor an error, because a node had one watch per id, at the
home cell of the first name. We discarded that change. [stream-identity.md](../stream-identity.md) has the design that followed.

**Tests.** `ClaimTest.TagsEpochWithItsName`, `ReplayTest.HidesRecordingFromOtherNameWithSameId`.

# A chain of decode-only frames began before a viewer's first gap

Found once by the audit of 30 minutes, as the rule `order/decode_only_not_in_gap`.

A native viewer joined during a site's pause. It got an unknown gap, gaps for the frames 1180 to 1197, decode-only frames from the keyframe 1100 on, and then
live frames from 1198. The chain was intact and in order, but no numbered gap named its first 40 pictures. By the frame rate, that keyframe preceded the subscription.

**Cause.** Both were wrong. The unknown gap had reported those frames, as the protocol defines it, but the audit's rule read only numbered gaps. And from
reading the edge, three starts got such a chain with no report at all: one at a numbered gap after frames that the join had skipped, one at an audio join point, and a fall
back from a rendition, whose viewer already had the frames.

**Fix.** A viewer gets reference frames only while all video of the session was reported to it as lost, and its start with a loss always has the unknown gap. The rule accepts
frames before the first gap only after an unknown gap of that epoch. Withholding the chain instead would have cost the late joiner up to a keyframe interval.

**Tests.** `ReportsUnknownGapBeforeReferenceFramesThatPrecedeTheFirstGap`, `SendsNoReferenceFramesToViewerThatHasJoinedAtAudio`, `test_decode_only_frames_before_the_first_position_need_an_unknown_gap`.

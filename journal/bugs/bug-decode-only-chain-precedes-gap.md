# A chain of decode-only frames began before a viewer's first gap

Found once by the audit of 30 minutes, as the rule `order/decode_only_not_in_gap`.

A native viewer joined during a site's pause. It got an unknown gap, gaps for the frames 1180 to 1197, decode-only frames from the keyframe 1100 on, and then
live frames from 1198. The chain was intact and in order, but no numbered gap named its first 40 pictures. By the frame rate, that keyframe preceded the subscription.

**Open.** It has not been decided whether the edge or the audit's rule is wrong for such a join. No fix has been tried, and only the audit shows it.

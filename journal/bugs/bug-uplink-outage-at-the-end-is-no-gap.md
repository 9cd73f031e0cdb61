# The frames of an uplink outage at the end of a WHIP or SRT broadcast were in no gap

**Found by** a review of the known issues.

**Symptom.** If the packets of a publisher stopped arriving, and it then timed out or ended the broadcast over HTTP, viewers saw a complete broadcast.

**Cause.** The ingest node stated the last frame that it had as the session's last.

**Fix.** After a timeout or an error, and after a WHIP `DELETE` that follows 450 ms without a packet, it states no last frame, so each edge reports a gap of unknown length. WHIP names no last packet, so a loss just before a `DELETE` looks like a clean end. A gap after every broadcast would be false nearly always, and the `ended` of a session without a last frame can overtake its frames.

**Cost.** After a timeout, viewers are `overdue` instead of `idle` until the broadcast ends. A WHIP publisher that stops its tracks long before its `DELETE` causes a gap without a loss.

**Tests.** `test_end_after_an_uplink_outage_is_a_gap`, `test_timeout_of_a_publisher_is_a_gap_of_unknown_length`.

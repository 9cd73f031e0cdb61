# The lost last frames of a WHIP or SRT broadcast were in no gap

**Found by** a review of the known issues, after independent testing had shown it for [longer outages](../unreported-gaps.md#the-end-of-a-whip-broadcast).

**Symptom.** A browser's last 5 audio packets and its video of that time were lost, and it ended its broadcast. Viewers got `ended` and no gap.

**Cause.** `DELETE` and the DTLS alert name no last packet, and the edge took an end within 475 ms of the last packet for a complete one. SRT's shutdown message names none either.

**Fix.** Every WHIP or SRT session ends as an interrupted one: viewers get all frames that have arrived, a gap of unknown length, and `ended`.
Reusing the mark for a silent uplink was not built: that end has no sequence number, so `ended` could overtake the last frames.

**Cost.** That gap is empty on a healthy path, and counts in `view.ended`.

**Tests.** `test_shutdown_after_lost_last_messages_is_a_gap_of_unknown_length` and `test_end_of_a_broadcast_is_a_gap_of_unknown_length`. It replaces `KnownIssueCountsFramesAfterLastReceivedPacket`, which asked for a count that no edge can know, and a test that required no gap at a clean end.

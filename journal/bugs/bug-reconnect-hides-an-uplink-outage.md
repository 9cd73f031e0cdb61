# A reconnect within the timeout hid the frames of an uplink outage

**Found by** independent testing of [the gap at an unknown end](bug-uplink-outage-at-the-end-is-no-gap.md).

**Symptom.** The uplink of an SRT publisher failed for 2 s, and it reconnected. Viewers got no gap. They got none either if an RTMP connection closed after a silence.

**Cause.** Only the SRT and WHIP code could declare an end unknown, but the core closes a superseded session without asking it.

**Fix.** The core states no last frame for an RTMP, SRT or WHIP session that has had no frame for 475 ms, unless its publisher ends the broadcast. A shorter outage looks like a takeover from a working publisher, and is still no gap.

**Cost.** A publisher that pauses, or sends under about 2 frames per second, can cause a gap without a loss when it is superseded, stopped or disconnected.

**Tests.** `test_reconnect_after_an_outage_is_a_gap_of_unknown_length`, `test_disconnect_after_a_silence_is_a_gap_of_unknown_length`.

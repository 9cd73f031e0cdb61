# A paused edge leaves its site under 99% on time

Known from runs of `scenarios/edge-pause.toml` with a fifth of its clients. Not fixed.

**Symptom.** 4,297 of 4,343 frames at `gru` were on time. It is not specific to QUIC: that run used TCP.

**Trace.** All 65 lost frames were sent in the second before or after the start of a pause, and 63 were in `failover` gaps.
The viewers of `gru` lost 46, those of `sin` 12 and those of `fra` 7. The longest stall was 538 ms.

**Likely cause.** A viewer leaves a silent edge after 250 ms, and only then does its next edge ask for the stream. For a distant
source, the request and the first frames take about 300 ms more, and a new site gets only the recent frames that can arrive with
100 ms to spare. So about a quarter of a second expires, which is 1% of a 25 s view. `gru` is the most remote site.

**Tried.** Without those 100 ms, `gru` lost 33 to 42 frames in three runs instead of 51 to 55, where 43 are allowed. That passes only for views of this length, and as many of its frames
were undecodable. We did not keep it, since new viewers would start at keyframes without time for a repair or their last mile.

**Untried.** Subscribing at the next edge with the probe would start its join about 200 ms earlier, at the cost of a second
stream on the downlink after each false alarm.

**Test.** `tests/known_issues/operations/edge_pause_misses_deadline.py`.

**Fixed** by [session resumption](../session-resumption.md) and the changes beside it. Its script is now a plain assertion.

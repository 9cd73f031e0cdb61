# A viewer that changed edges was not told of a stream's last lost frames

**Found by** tracing the `deadline` violations of [a run of 300 relays](../scale-runs-0.5.0.md).

**Symptom.** Four viewers left a slow edge while their stream ended. The next edge reported `idle`, and the last frame was neither delivered nor in a gap.

**Cause.** During a handover the library discarded the new edge's gaps, because the old edge might still deliver those frames, and relied on the next frame to reveal what was missing. At the end of a stream, or in a publisher's pause, no frame follows. Frames that it held could also follow `ended`.

**Fix.** It holds the new edge's last gap as it holds its frames. `idle`, `ended` or a gap of unknown length from that edge completes the handover, which reports them first.

**Cost.** None measured. A frame that the old edge delivers after that moment is a gap.

**Tests.** `HandoverReportsTheLastGapBeforeThePublishersPause`, `HandoverReleasesItsFramesAndLastGapBeforeTheEnd` and `ReportsTheNextEdgesGapWhenTheFirstEdgeReturnsWithALateFrame`. Four local runs with pauses of the edges did not show it on real processes.

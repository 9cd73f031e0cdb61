# No alert fired for a site that got no frame

**Found by** independent testing. With a one-way delay of 600 ms on a site's only path, its viewers got nothing and no alert fired.

**Cause.** `ZephyrFramesMissDeadline` counts gaps, and only a later frame or watermark reveals a gap. Those expired too.
The edge knew that the streams were overdue, but exported only the transitions to that state.

**Fix.** The gauge `zephyr_edge_overdue_streams` exports the state, and `ZephyrStreamsOverdue` fires when it exceeds 1% of the streams for a minute.

**Tests.** `FlowMonitorTest.CountsAStreamAsOverdueUntilAFrameArrives`, `test_alert_fires_for_overdue_streams_without_gaps`.

**Cost.** One series per relay. Operators install the new `alerts.yml`.

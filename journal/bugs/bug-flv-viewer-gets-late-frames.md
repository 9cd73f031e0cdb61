# An FLV viewer gets late frames after an outage of its downlink (open)

A known limit of [frame selection](../frame-selection.md). The edge stops writing once acknowledgements are overdue and bytes are unsent. What it wrote
before that was timely, TCP retransmits it after the outage, and an FLV player checks no deadline.

The only recall is a reset of the connection, about 500 ms into every outage. Common FLV players do not reconnect, so that would end playback in place of
a few late frames. We did not build it. [It would not remove the case either](../deadline-limits.md#bytes-in-a-tcp-connection).

**Test.** `flv_viewer_gets_late_frames`, expected to fail.

# Timed metadata travels inside the video frames

## Problem

An item must reach each viewer once, in order and with its frame, survive a gap in the video, and be in the replay.

## Options

| Option | Verdict |
| --- | --- |
| A third track | Changes the link, last-mile and segment formats, and nodes of 0.3.1 could not forward it. A lost item would need a repair without a deadline. |
| A reliable channel beside the frames | Needs a second tree with its own failover, a second recording, and a merge by time at each viewer. |
| **Units inside the video frames** | Forwarding, renditions, recording and old nodes need no change. |

The first two were rejected by reasoning, not measured.

A gap in the video ends at a keyframe, so keyframes repeat the recent items. The cost is a third more bytes for base64, which avoids emulation prevention, and up to 64 KiB more in a keyframe. A stream without
items is unchanged. A stream without video cannot have items.

The edge cannot change a native publisher's frames, because they must equal the segments that the client uploads again. So the edge forwards the API's items to the client, which writes them. That also keeps one
numbering across the publisher's changes of edge.

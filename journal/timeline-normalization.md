# Timeline normalization

## Problem

An encoder that restarts behind one SRT connection resets its timestamps, and others jump by an hour. FLV time fell, and replays
stopped. A viewer who joined during a pause of the video heard nothing, and a track that started late was missing from the FLV header.

## Jump or pause

A fixed threshold on the step, like ffmpeg's 10 s, cannot tell a 12 s pause from a 12 s jump. The arrival time can, but comparing
one step with one arrival interval fails for an encoder that drops frames during a TCP stall: the hole arrives in a burst. So
`TimelineNormalizer` runs a clock from the least delayed frame, and a jump is a time over 1 s ahead of it. A publisher that is faster than real
time gets its lead, up to 10 s, as extra tolerance. The price: an encoder that has fallen behind by some seconds can jump by as much unnoticed.

The tracks cross a jump at different frames, so one shared offset would misplace the frames in between. Each track keeps its own, and adopts
the other's when that puts it nearer to its usual position. This also covers a paused track that slept through a reset.

It runs in the core, where all protocols meet. A native client's segments must equal the ones that it uploads after a failover, and the
edge cannot give an upload the offsets of another edge's session. The library therefore normalizes before it segments, and the edge
normalizes only the live copy of native frames.

## Audio during a pause of the video

Marking audio frames as keyframes needs no new flag, but every client then takes the video for decodable, and segments would be cut
there. The configuration alone is no signal either: it is also repeated in a session's first 2 s. A new flag in the media header is
ignored by older nodes and clients.

## Late tracks

The FLV header fixes the tracks of mpegts.js. Always declaring both makes it wait for a track that a video-only stream never sends. With too few,
it reports an `addSourceBuffer` error and plays without the late track. The container usually knows, so a declared track is in the configuration
with an empty record. This replaced dropping up to 2 s of audio while SRT or WHIP video had not started. For RTMP without metadata,
holding frames at ingest would expire the first keyframe at far sites; only HTTP-FLV viewers of a session's first frame wait, within the deadline.

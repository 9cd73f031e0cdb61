# Starting at a recovery point

## Problem

With `-intra-refresh 1`, x264 sends one IDR picture and then only recovery points. Chromium's `VideoDecoder` refuses those as a first
chunk, so the player drew nothing. Open groups of pictures failed too, with a decoding error.

## Options

Frames decoded by Chromium 156 after a start at a later recovery point:

| First chunk | Intra refresh | With B-frames | Open groups |
| --- | --- | --- | --- |
| The recovery point | refused | refused | error |
| The stream's real IDR picture, then the recovery point | 101 of 101 | error | error |
| An added SEI message with `recovery_frame_cnt` 0 | 107 of 125 | error | error |
| Generated gray reference pictures | all after the refresh | all after the refresh | all but the leading B-frames |

The errors are ffmpeg's `mmco: unref short failure`, which Chromium makes fatal: with a B-pyramid, the first pictures remove reference pictures from
before the start. The player therefore holds them until their slice headers have named those pictures, and encodes a gray IDR picture and skipped
P pictures that leave exactly that set. Rewriting the slice headers instead would depend on how each decoder fills a gap in the frame numbers.

We compared the presented pictures with a decode from the start, at 94 recovery points of ten x264 settings (4:2:2, 4:4:4, interlaced, 5 B-frames,
custom matrices). 93 starts were bit-exact; in one, six pictures differed by 0.02 on average. With `-preset veryslow`, 16 reference pictures make the hold longer
than that test's 50 frames. Hardware decoders were not tested.

## HTTP-FLV

mpegts.js decoded no frame, because Chromium's media source discards everything before an IDR picture or an immediate recovery point. The edge adds
the SEI message to recovery points without B-frames. Gray pictures would also cover B-frames, but FLV cannot hide them from other players.

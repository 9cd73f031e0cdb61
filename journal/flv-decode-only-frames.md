# Decode-only frames for FLV viewers, and the library's interface

**Problem.** A viewer that loses a new session's first keyframe waits for the next one
([audit.md](audit.md), finding 9). The edge can fetch the missed video, but it is past its deadline,
so a player must decode it without presenting it. The native protocol has a message type for that.
Does FLV?

The FLV and Enhanced RTMP specifications define video frame type 5, whose one byte marks the start or
the end of a "client-side seeking video frame sequence". A server can also choose timestamps that
make a player drop the pictures.

## Experiment

A paced HTTP-FLV server on loopback sent two 7 s sessions of H.264 (320x192, 30 fps, a keyframe every
5 s), with the frame index as a barcode. It withheld the second session's first 31 video frames and
sent them in one burst before frame 31; audio resumed 200 ms earlier. We read the barcode from the X
framebuffer (ffplay 5.1, mpv 0.35 with `--profile=low-latency`), from `requestVideoFrameCallback`
(mpegts.js 1.8.2 in Chromium 156, without latency chasing) or from raw output (ffmpeg 5.1; GStreamer
1.22 with a synchronizing sink and QoS). Each cell covers four runs: with and without B-frames and
audio. VLC and RTMP transport were not tested.

Cells give how many of the 31 frames were presented, the greatest age among them, and any delay that
remained 4 s later. Without a loss, no player was more than 0.42 s behind.

| Encoding | ffmpeg `cfr`, `vfr` | ffplay | mpv | mpegts.js | GStreamer |
| --- | --- | --- | --- | --- | --- |
| Original timestamps | 31, 1.1 s | 1-11, 0.4 s | 31, 1.2 s; up to +1.1 s | 31, 1.3 s; +0.8 to 1.1 s | 0, but drops about 20 live frames |
| The same between seek commands, with or without the AVC header (eight runs) | 31, 1.1 s | 1-13, 1.1 s | 31, 1.2 s; up to +1.1 s | 31, 1.3 s; +0.8 to 1.1 s | As above |
| One timestamp, just before the live frame | 2-3, 1.2 s | 3-4, 1.4 s | 4-5, 2.1 s; up to +1.1 s | 0-1, 2.2 s; +0.8 to 1.1 s | 0-2, 1.3 s |
| Steps of 1 ms up to the live frame | 3-4, 1.1 s | 4-5, 1.4 s | 7-10, 2.1 s; up to +1.1 s | 0-2, 2.2 s; +0.9 to 1.1 s | 0-31, 1.3 s |
| Timestamps 3 s in the past | 0-1, 0.6 s | 0-3, 1.1 s | 28-31, 1.1 s; +1.1 to 4.0 s | Playback stops | 0; +2.9 s |
| Composition offset of -3 s | 3-5, 1.3 s | 5-8, 1.4 s | 9-11, 2.1 s; up to +1.1 s | No picture before the next keyframe | 0, but drops about 20 live frames |

`ffmpeg -c copy` to MP4 keeps all 31 as ordinary frames in the first two rows. It warns about every
frame with one timestamp, past timestamps or a negative offset.

- No player honored the seek commands.
- Past timestamps work in ffmpeg's `vfr` mode, so a test with ffmpeg alone would have passed. They
  also break the rule that FLV timestamps keep rising.
- Waiting is not free either. After the 5 s without video, mpv was 0 to 5.1 s further behind, and
  mpegts.js 1.9 s in the one run in which it resumed before the measurement ended. That delay is in the
  player's own buffer, as after any gap.

**Decision.** Every encoding makes common players present frames past the deadline, which outranks
the 2 s bound. FLV viewers wait for the next keyframe, and the manual recommends a 1 s interval. WHEP
viewers wait too: RTP has no such mark, and no encoding was tried there. With its edge paused during
an RTMP takeover, Chromium's first picture of the new session was the second keyframe.

## The library's interface

| Option | Verdict |
| --- | --- |
| Always on | A program that ignores `handle_decode_only_frame` would be told `is_decodable` for frames whose references it lacks. |
| Detect the override, by a flag that the default implementation sets | An override need not decode: the released `zephyr watch` only counts there, and would have written undecodable FLV. |
| `ViewerListener::accepts_decode_only_frames`, false unless overridden | Chosen. It is beside the callback that it describes, and existing programs send the same request as before. |

In the browser module, setting `onDecodeOnlyFrame` already requested decode-only frames, so it
remains the declaration.

These frames omit the audio, so a client cannot check their sequence numbers for holes. It relies on
the order of one connection instead: a gap or a change of edge before the live frame cancels them, and
they end a handover, so that the draining edge cannot interleave its frames.

## The library's viewers under faults

The `small` topology, 30 streams without keyframe requests and 90 viewers at one site. All streams
switch six times in 64 s; during four of the switches the viewers' site is cut off for 1.1 s, and
during two another site pauses. Both versions ran side by side, with seeds 1, 2 and 3.

| | Longest reconnect, ms | On time, % | Longest picture freeze, ms |
| --- | --- | --- | --- |
| Before | 2,002, 1,798, 2,333 | 98.95, 98.97, 99.18 | 1,992, 1,954, 1,920 |
| `d29b1ee` | 747, 760, 747 | 99.44, 99.32, 99.52 | 1,746, 1,964, 1,898 |

Every run of both versions failed `deadline`; at `d29b1ee`, 4 to 10 streams were under 99% on time.
The freeze hardly changed. Our guess, not traced: those viewers got the first keyframe and then a gap,
after which the picture still waits for the next keyframe.

# Rotated video

**Problem.** When Chromium's WHIP frames carried a rotation, the video stopped: 93 frames were sent in 8 s, all before the turn. An H.264 stream with a display
orientation SEI message played sideways in the browser player, and upright in ffmpeg.

**Cause.** Without `urn:3gpp:video-orientation` in the answer, libwebrtc asks its source for rotated pixels, and `VideoBroadcaster` discards each frame whose
rotation is still pending. Chromium's source does not rotate. So the coded size cannot change without transcoding, and the rotation has to travel as metadata.

| Carrier | Verdict |
| --- | --- |
| A field of `MediaFrame` or `CodecConfiguration` | Needs new wire, client and segment formats, which older relays would strip, and reaches no FLV player. Not built. |
| The SEI message | Chosen. It passes every relay and store unchanged, ffmpeg applies it, and the second case needs its reader anyway. |

The edge converts at both ends: the extension to a message for WHIP, and the message to the extension for WHEP. The browser player turns its canvas. A replay
has the rotation in the track's matrix, so it is part of a segment's configuration checksum, and a keyframe with a new one starts a segment.

**Only Chromium gets the extension.** Other senders rotate their pixels without it, which is upright also in players that ignore the message, such as mpegts.js.
Offering it to all would have turned their video sideways there.

**Wrong guesses.**

- That the message precedes the slices, as the standard says. ffmpeg's `h264_metadata` filter, in 5.1 and 9.0, appends it to each keyframe but the first. WHEP and the replay
  showed only the first group of pictures upright until the reader searched the whole access unit.
- That a return to 0 degrees needs no message. ffmpeg reads only a replay's first initialization segment, and uses its matrix for a picture without a rotation.
  Such pictures state 1/65,536 of a turn.

**A turn within a replay.** Chromium and ffmpeg showed the picture upright, but stretched to the first one's size.

| Player | Cause | Remedy |
| --- | --- | --- |
| Chromium's media source | It applies a new matrix to the pixels, but resizes the element only when the size before the rotation changes. A new initialization segment, which the playlist already had, is not enough. | Its initialization segments state one more pixel of width after a quarter turn: 320x180 becomes 180x321, an error of 0.08% at 720p. The size follows the rotation by 150 to 240 ms. |
| ffmpeg | It decodes and turns each picture to its own size, as its `showinfo` filter shows. But an encoder has one size, so the command line scales every picture of an output to the first, also where the coded size changes. | None in the input; a `scale` and `pad` filter keeps the proportions. |

Adding the pixel only where the rotation differs from the replay's first would keep an unturned replay exact. The initialization segment would then need
the first stored segment, which may be deleted or unreachable, so we did not build that.

A check that expects `ffprobe` to report frames of 180x320 after the turn cannot pass: `ffprobe` prints the coded size, and the publisher codes only 320x180,
with or without the extension. Changing it means transcoding.

**Cost.** 11 bytes and one copy for each WHIP picture after the first turn; 4 bytes less payload in each WHEP packet.

**Tests.** `test_orientation.py` checks the size and the position of a white quarter in WHEP, the browser player, ffmpeg and hls.js, through four rotations. `DisplayOrientationTest`.

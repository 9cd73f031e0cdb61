# Chromium's own HLS player stopped at a new AAC sample rate

Found by testing of 0.3.0.

**Symptom.** With `video.src`, a replay stalls where the AAC sample rate changes inside a group of pictures. Its buffer has a hole
from there to the next keyframe. A change at a keyframe or between sessions plays, and hls.js and ffmpeg play all of them.

**Cause.** Probably the player treats the new audio configuration in MPEG-TS as a new initialization, after which it needs a video keyframe.

**Tried.** Writing the rest of the group of pictures before the new audio left the hole. Silence until the next keyframe would avoid the
change, but takes up to one group of pictures of audio from the players that work now.

**Fix.** That player gets MP4, whose segments [carry several formats](bug-short-audio-format-change-is-silent.md) for Chromium. Its `Range` header tells it from hls.js, and from programs that copy the `User-Agent`.

**Cost.** None.

**Test.** `test_native_player_follows_new_sample_rate`.

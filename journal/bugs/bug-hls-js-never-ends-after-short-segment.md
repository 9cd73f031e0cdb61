# hls.js never ends a replay whose last segment is very short

**Found by** independent testing of the clients.

**Symptom.** A broadcast with B-frames stopped one frame after a segment's keyframe. hls.js stalled at 4.00 of 4.10 s and never fired `ended`.

**Cause.** The composition offset put that picture after the end of the audio. A buffer with two tracks holds only their intersection, so hls.js
never found the last segment buffered, and did not end the stream.

**Fix.** The URL of the last segment has `final=1`. Its audio then gets silence until after its first picture, if it would end earlier.
Joining it to the previous segment would change an entry that a running playlist has listed.

**Cost.** Such a replay is longer than its playlist by the offset and 110 ms.

**Test.** `test_hls_js_ends_after_segment_shorter_than_composition_offset`.

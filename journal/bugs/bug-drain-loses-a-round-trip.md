# A drain lost a round trip of a publisher's frames

**Found by** independent testing of the clients.

**Symptom.** With a round trip of 100 ms, a publisher that takes keyframe requests lost 8 or 9 live frames at each drain. One that takes none lost no frame.

**Cause.** It kept sending on the old session until the new one was accepted, but the claim supersedes the old one a round trip earlier.

**Fix.** Every publisher now moves at a keyframe, and holds its frames during the claim. It requests that keyframe once the next edge has answered. One without video moves at any frame.

**Cost.** The move starts a round trip and a frame later, and the encoder makes two keyframes. [A slow claim](bug-distant-handover-loses-pictures.md) still loses frames.
`zephyr_switch_edge` still moves at once, since the old network may be gone, and so loses that round trip.

**Tests.** `RequestsTheKeyframeAtWhichItLeavesADrainingEdge`, `HoldsAudioWithoutVideoWhileItLeavesADrainingEdge`, `drain_loses_publisher_frames`.

# A viewer with a round trip of 600 ms gets no frame (open)

A client bounds a frame's age by assuming that its pong may have taken the whole round trip. A path of 300 ms each way and one with a standing queue of
600 ms on the downlink give it the same samples, and on the second every frame is late. No rule can serve both, so we made no change.

**Test.** `distant_viewer_gets_no_frame`, expected to fail.

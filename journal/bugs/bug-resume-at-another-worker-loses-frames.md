# A viewer that resumed at another worker lost frames

Found by the developers, in repeated runs of `test_fast_start_presents_no_old_frame_and_needs_no_keyframe`, which had failed once in CI.

**How it showed.** On a loaded machine, 5 of 40 pages drew a few pictures and then waited for the next keyframe.

**Cause.** The player closes its WebSocket and resumes over WebTransport, usually at another worker. `WorkerFanOut` gave a stream's new worker
only the frames since a keyframe that was still within the deadline. A frame that reached the node between the two subscriptions became a gap,
although the node had it. So did the frames of any viewer that failed over to an edge that carried the stream on another worker.

**Fix.** `WorkerFanOut` keeps every frame within the deadline, and gives them to a new worker that has a resumed viewer. 0 of 40 pages stop.

**Cost.** One queue operation for each frame of a watched stream. The workers already hold the same frames.

**Test.** `WorkerFanOutTest`.

**The failure in CI had another cause.** The test ran two workers, and assumed that the second page reaches the first page's. A fast start is
promised only where the worker has the frames. In 13 of 40 runs neither of the second page's connections reached that worker, the edge counted
two more misses, and the clip has no second keyframe. The test now runs one worker, with the same assertions: 40 of 40 runs pass.

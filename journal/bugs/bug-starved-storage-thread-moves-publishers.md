# A starved storage thread moves every recorded publisher

Found by a measurement; see [storage-thread.md](../storage-thread.md).

**Symptom.** Once `max_queued_bytes` wait for the thread, 4.5 s at 2.4 Gbit/s, every recorded publisher is sent to another edge.

**Open.** With bounded memory, a frame that cannot be queued is either refused or missing from the recording, and RTMP, SRT and WHIP publishers cannot
send it again. Native publishers could stay and upload the skipped segments, but the move is also what relieves a thread that is too slow for good; without it
they would lose recordings once their backlogs are full. That was not built.

**Failed attempt.** `StorageClient` kept the publisher and skipped the frames that met a full queue. Viewers then got all 170 frames of the test, but the recording had 120, and its listing
reported no loss. A move costs a reconnect and loses no admitted frame, so it stays.

Committing the skipped frames as a gap would state that loss, but it discards admitted frames, which `FullQueueClosesPublisherAndKeepsItsAdmittedFrames` forbids in the same situation. Only a further thread that spills the queue
to disk would keep both the frames and the publisher. It is not built: it needs the processor time and the disk that the storage thread lacks.

**Test.** `KnownIssueStarvedActorInterruptsNoLiveStream`.

# Confirmed metadata was dropped during a pause of the video

**Found by** reading the guide to timed metadata.

**Symptom.** Once 256 KiB of items waited for a picture, the control API still answered 200, and the writer dropped the item.

**Cause.** The control thread replies, and only the writer, on a worker or in the publisher's library, knew what was waiting.

**Fix.** The control thread counts the bytes of its items since the last reference picture, and answers 429 at the writer's limit.

**Open.** The publisher's own items share that limit, and are not counted. An item is also still lost if its publisher or edge fails before the next picture. A reply that waits for that picture was not built: it needs a confirmation from the library, would turn every request during a pause into a timeout, and the picture can still be lost with its edge

**Cost.** None.

**Tests.** `ConfirmsNoItemThatTheWriterDropsDuringAPauseOfTheVideo`; `KnownIssueConfirmsNoItemThatNoPictureCarries` for what is open.

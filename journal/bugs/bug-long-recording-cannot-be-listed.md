# A recording of 16 days could not be listed

Found by independent testing of storage.

**Symptom.** With 700,000 segments, `zephyr replay` failed on an 18 MB message, and HLS closed the connection without a response.

**Cause.** The client accepted 16 MiB in one control message, and a connection's backlog of 128 MiB was less than the playlist.

**Fix.** The client accepts 512 MiB. One reply counts for at most half of the backlog limit, because the replay queue has reserved its memory.

**Cost.** The list is still one message: its worker encodes it at once, and older clients keep their limit.

**Tests.** `ReplayReaderTest.AcceptsListOfOver16MiB` and `ConnectionTest.SendsOneReplyThatExceedsTheBacklogLimit`.

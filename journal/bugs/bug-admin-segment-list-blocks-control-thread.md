# The admin segment list blocked the control thread

Found by independent testing of storage.

**Symptom.** One `GET /v1/streams/STREAM/segments` of a 72 h recording stalled a live viewer for up to 0.9 s; 30 aborted the relay.

**Cause.** The control thread built 13 MB of JSON as a tree, and nothing limited the parallel listings.

**Fix.** `SegmentListResponder` writes the text on its own thread, and reads one list of over 2,048 segments at a time.

**Cost.** One more thread. A long list whose client has left is still read; at most 256 wait.

**Test.** `SegmentListResponderTest`.

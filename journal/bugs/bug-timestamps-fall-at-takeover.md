# A track's timestamps fell at a takeover

Found by independent testing of the connectors. Audio fell by 287 ms when the new session's video led it by 400 ms.

**Cause.** The session's offset is chosen at its first frame, with 100 ms for the other track.

**Fix.** A track that starts further behind catches up in steps of 1 ms, which keeps the one offset.

**Test.** `FlvViewerEncoderTest.KeepsTrackRisingThatStartsBehindTheOtherInNewSession`.

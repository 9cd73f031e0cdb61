# With one region, a running playlist skips the segments on a hung disk

**Found by** independent testing of storage.

**Symptom.** After a sync of 12 s, the player of an RTMP broadcast lacked 100 to 200 of 1,600 frames.

**Cause.** Later segments went to another store while earlier ones waited for their timeout, and the playlist listed them.

**Fix.** The edge reports its oldest pending segment, as it does [a native publisher's](bug-running-playlist-skips-outage.md).

**Cost.** The playlist pauses for that timeout of 5 s.

**Test.** `OneRegionListingTest.MarksTheSuccessorsOfASegmentThatWaitsForAHungDisk`.

# A late part leaves a hole in a download

**Found by** independent testing of the catalog.

**Symptom.** After a crash of an RTMP edge, the download of its broadcast of 7 s lasted 82 s.

**Cause.** The segment from the edge's journal had its position after the next broadcast, whose duration lay between the selected entries.

**Fix.** Downloads have the recording in id order, including the entries without positions.

**Cost.** None.

**Test.** `HlsListingTest.NewRequestsGetAMisorderedRecordingInOrder`.

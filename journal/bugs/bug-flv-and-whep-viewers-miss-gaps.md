# FLV, WHEP and native viewers missed three kinds of gap

**Found by** independent testing of the clients; the third by a review of the gap of a missed broadcast.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a pause of their edge, RTMP and HTTP-FLV viewers started at frame 200 of 400, or got only the end, without `onGap`. | No tag can precede the header, and the encoder discarded such gaps. | It keeps the first, and writes it with unknown length after the header or before the end. | `test_loss_before_the_first_frame_is_a_gap` |
| A WHEP viewer's sequence numbers had no hole at the lost end of a session. | The sender ignored gaps of unknown length. | They skip a sequence number, as the others do. | `RtpMediaTest.ShowsUnknownGapAsLoss` |
| After the unknown end of one broadcast, the library and the browser client hid the gap of a later one. | They took any such gap without a frame in between for another edge's repetition. | A later generation is a new gap. | `ViewerTest.ReportsAMissedBroadcastAfterTheUnknownEndOfAnEarlierOne`, `test_viewer_reports_one_unknown_gap_for_each_session` |

**Cost.** None. An FLV viewer whose edge never saw the lost broadcast live keeps waiting, and gets the gap with the next one.

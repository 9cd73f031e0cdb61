# The pages waited without end for a paused edge

**Found by** independent testing of the pages. The publish page stayed at "Opening the camera", and went live by itself when the edge resumed.

**Cause.** The request with the offer had no timeout.

**Fix.** It ends after 5 s for a viewer and 8 s for a publisher, with that reason.

**Test.** `test_publish_page_gives_up_an_edge_that_does_not_answer`, in Chromium.

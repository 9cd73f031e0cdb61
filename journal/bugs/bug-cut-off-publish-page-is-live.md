# The go-live page showed LIVE at a cut-off edge

**Found by** independent testing of the pages.

**Symptom.** After a takeover in a partition, both publishers' pages showed LIVE for 4.8 s.

**Cause.** The page took RTCP feedback for delivery. An edge whose leases have lapsed keeps sending it, for frames that it only holds.

**Fix.** The core tells the worker of a lapse, `GET` on the WHIP session states it, and the page polls that every 500 ms. A lapse precedes every takeover. Withholding the feedback was rejected: the browser would stop sending media that a short partition still records.

**Cost.** Two small requests per second for each go-live page.

**Test.** `test_publish_page_is_not_live_while_its_edge_is_cut_off`, in Chromium.

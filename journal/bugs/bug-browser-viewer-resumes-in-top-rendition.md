# A browser viewer of a lower rendition stalled when its edge failed

**Found by** independent testing of the clients.

**Symptom.** On a downlink of 1.3 Mbit/s, a viewer of the rendition of 0.6 Mbit/s got no frame for 1.0 to 2.1 s at 17 of 24 edge failures.

**Cause.** The browser client never sent `resume_rendition`, so the next edge filled the downlink with the top rendition.

**Fix.** It sends the rendition of its last keyframe, as the library does.

**Cost.** None.

**Tests.** `test_viewer_resumes_in_its_rendition`.

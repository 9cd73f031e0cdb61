# A closed or reloaded page stayed a viewer for 10 s

**Found by** independent testing of situations that users of other servers report.

**Symptom.** Six reloads of one tab counted as up to six viewers.

**Cause.** The WebTransport session runs in a worker, which ends with its page before it closes the session. Chromium then sends the edge nothing.

**Fix.** At `pagehide`, the page's thread posts the session's token to `/v1/native/close` as a beacon. Blocking `pagehide` for 10 or 50 ms, so that the worker could close, changed nothing in four reloads each. A shorter timeout would end the sessions of phones in an outage.

**Cost.** One request for each closed page. A page that crashes still counts for 10 s.

**Test.** `test_reloaded_page_is_one_viewer`, in Chromium.

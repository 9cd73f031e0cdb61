# An edge behind nginx delayed HTTP-FLV and lost its path

**Found by** running nginx with little more than `proxy_pass`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 150 of 376 frames of a 32 kbit/s stream were over 0.5 s late | nginx forwards full buffers of 4 KiB | `X-Accel-Buffering: no` on streamed responses |
| Under `/video/`, the pages' scripts were 404 | Links and the player's edge URL began at the origin | Relative links; the edge URL comes from the script's own |
| WHIP's `DELETE` was 404 | `Location` began at the origin | It starts with `X-Forwarded-Prefix`. The browser client resolves it without that header. |
| `HEAD /healthz` was 405 | The admin server knew only GET and POST | HEAD gets the header of GET |

**Rejected:** a relative `Location`, which would need no header. It is valid, but clients that use it as a request path, as the soak test's does, would break without any proxy.

**Tests.** `test_reverse_proxy.py` and `AdminServerTest.HeadGetsTheHeaderOfGet`.

# A draining edge stalled a browser's failover for 3 s

**Found by** independent testing of the clients.

**Symptom.** A browser's edge hung while the next of its list was draining. The viewer had no frame for 3.4 to 3.5 s, although a third edge was healthy. Release 0.4.0 did the same.

**Cause.** The client kept only the first probe that opened, and closed that too when its status arrived. It opened no more while its second connection to the hung edge was pending.

**Fix.** It keeps every probe that has opened until it has moved, or its edge replies again.

**Cost.** Those connections last up to 300 ms longer.

**Tests.** `test_viewer_passes_a_draining_edge_that_opens_first_after_a_hang`.

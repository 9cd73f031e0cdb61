# An edited HLS URL bypassed the replay memory limit

Found by independent testing of storage and of input limits.

**Symptom.** With a longer `video=` interval in its URL, a 2 s segment became a response of 60 MB. 150 such requests took 5 GiB.

**Cause.** A request reserved an estimate of its stored segments. Repeated keyframes, and segments above the estimate, were
counted only after the response had been queued.

**Fix.** After each fetch, and after the conversion, a request raises its reservation to what it holds. If the edge lacks
that memory, the request frees its data and waits in the queue with its real size. Signing the URLs would not have sufficed,
because a publisher can record such a pause.

**Cost.** A request that has to wait again fetches and converts twice.

**Test.** `HlsRequestCostTest.CountsFillerAgainstMemoryLimit`.

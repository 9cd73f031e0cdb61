# `make soak` exceeds its heap bound (open)

**Found by** a run of one hour on `c93298a`.

**Symptom.** Two of six relays grew by 5.0 and 5.4 MiB from the second quarter to the last. Single samples of a relay vary by as much.

**Cause.** Not established. A sampled jemalloc profile of one registrar grew by 3.3 MB in nine minutes of warm-up; the largest named parts were fetched
segments (0.6 MB) and the registrar's entries (0.4 MB). Under heaptrack the relay stopped after 8 s, which we did not trace.

**A wrong check.** The run also reported three leaked threads. They are the SRT listener's, which start at its first datagram. The soak now sends one before
its first sample, with the same tolerances; an independent review confirmed that.

**Test.** `make soak`, which `make test` does not run.

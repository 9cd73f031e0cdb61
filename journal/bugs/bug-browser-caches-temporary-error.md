# A browser caches a temporary 410, and hides the loss headers

**Found by** reading the code against RFC 9110 and the Fetch standard.

**Symptom.** Chromium kept the 410 of a recording whose store had returned. A page of another origin read `null` for `Zephyr-Lost-Segments`.

**Cause.** Each response set its own headers, and errors set none.

**Fix.** Every response of an edge has `Cache-Control: no-store` unless it sets another value, and exposes all its headers.

**Cost.** None.

**Test.** `HlsListingTest.ErrorsAreNotCachedAndPagesCanReadTheLossHeaders`.

# Replay gave up on a download that was progressing

**Found by** independent testing of the clients and of storage.

**Symptom.** Over 2 Mbit/s, `zephyr replay` wrote 50 of 659 acknowledged frames.

**Cause.** One timer of 15 s covered a whole segment.

**Fix.** The timeout counts from the last bytes of an incomplete message.

**Cost.** None.

**Tests.** `ReplayReaderTest.DownloadMayExceedTimeoutWhileBytesArrive`.

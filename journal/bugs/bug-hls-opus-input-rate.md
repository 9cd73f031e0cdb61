# Chromium refused Opus from a 16 kHz source

Found by independent testing of the connectors.

**Symptom.** hls.js played nothing of a broadcast whose Opus header named an input rate of 16 or 24 kHz.

**Cause.** The sample entry says 48,000, as the format requires, and Chromium refuses a `dOps` box with another rate.

**Fix.** `dOps` says 48,000 too. The field describes only the source; decoding does not use it.

**Test.** `HlsSegmentTest.OpusBoxHasSampleRateOfItsEntry`.

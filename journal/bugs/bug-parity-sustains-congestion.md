# Parity sustains congestion behind a short queue

**Found by** independent testing of capacity estimates. 0.3.0 has it too.

**Symptom.** 13 Mbit/s cross a link that has silently fallen to 20 Mbit/s, with a queue of 20 ms. After one second with 10% loss, parity stays at 40 Mbit/s, and 2 to 8% of the frames expire.

**Cause.** Loss counts as overload only with 40 ms of excess delay, or once the minimum delay of two intervals has shown a queue of 15 ms. Neither happens, so the parity answers the loss that it causes.

**Tried.** With 12 ms in place of 40, the reproduction lost 0 and 0.3% of its frames instead of 3.3%. But jitter has as much excess delay: a simulated link with 15 ms of it and
5% random loss then lost 1,977 of 48,000 packets instead of 15. A fix must test whether less parity lowers the loss.

**Fix.** A channel whose losses coincide with a queue sends no parity; see [the link budget](../link-budget.md).

**Test.** `parity_sustains_congestion`.

**Second fix.** On a busy machine up to 9.5% of the frames were still in gaps. That entry has the three causes; the script is now a plain assertion.

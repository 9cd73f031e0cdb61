# A lossy advertiser took its streams back

**Found by** a simulator test, when a change of the reports' timing shifted its phase. The earlier timing fails in 1 of 23 phases too.

**Symptom.** An advertiser that lost 40% of its datagrams was bypassed after 0.7 s, and was an owner again from 1.3 to 6 s.

**Cause.** From the code: a loss was the advertiser's only while every path to it measured over 20%. When one thin path measured less, the other nodes counted as impaired, and in an impaired site a slow node returns at once.

**Fix.** A loss that over two thirds of the paths share is the advertiser's.

**Cost.** If that many other nodes are lossy themselves, their advertiser is bypassed.

**Tests.** `PartialFailureTest.LossyNodeIsBypassed` failed before the fix.

# The death of most of a site is advertised 2 s late

Found by independent testing of the overlay. When five of eight nodes died, viewers at the survivors stalled for 2.4 s.

**Cause.** A minority waited 2 s in case its own network had stalled. Standby channels to the other dead nodes were also
probed one at a time, as each was tried as the advertiser.

**Fix.** A link that keeps working for its round trip plus 200 ms disproves a stall. Standby ends on all in-site
channels while the role changes hands, which costs one probe on each.

**Tests.** `PartialFailureTest.MinorityAdvertisesTheDeathOfTheOtherNodesPromptly`.

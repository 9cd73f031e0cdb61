# An unforced removal dropped the last copy beside a failed disk

**Found by** independent testing of operator procedures.

**Symptom.** The other holder's disk hung or returned errors while its relay kept running. The removal was accepted and completed, and 0 of 40 acknowledged segments were listed afterwards.

**Cause.** Both proofs used an earlier answer of that holder, and renewed it only when its boot id changed. A store reports lost copies only to the other holders, which were absent, and a hang only after `replacement_delay`.

**Fix.** A store that loses copies while another holder is absent tells the catalog's members, which count the extent again. An inventory states a hung disk, and such copies count neither there nor at a leaving store. Both ask again when a store stops being writable. The catalog reports that it is counting until the holders have answered, not only during its scan.

**Cost.** While a node is absent, each store that becomes full costs a scan of the catalog. A leaving store verifies its extents at full stores again. A disk whose reads alone hang is noticed only after `replacement_delay`.

**Tests.** `HungHolderTest`; `UnreachableSegmentTest.CountsOnceTheDiskOfTheRemainingHolderFails`, `CountsWhileTheDiskOfTheRemainingHolderHangs` and `IsCountingUntilTheRemainingHolderHasAnswered`.

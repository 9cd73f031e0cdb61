# A reload that moved a site to another region started no repair

**Found by** independent testing of storage and of operations.

**Symptom.** After the reload both copies of acknowledged segments were in one region for up to an hour, and the status counted none.

**Cause.** A reload started verifications only if it changed a cell.

**Fix.** A change of any site's region starts them too. A segment whose copies are in progress replaces its second store.

**Test.** `RepairTest.RepairsAfterHoldersSiteMovesIntoOtherHoldersRegion`.

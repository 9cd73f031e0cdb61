# Two empty disks passed for a new deployment after `zephyr recover`

**Found by** independent testing of the operator procedures.

**Symptom.** Two of three members lost their disks while the third was down, and the operator declared the loss. Listings had status 200, no segment and no loss, and the third site could be removed without `--force`.

**Cause.** No node that answered had run before, which allows any absent nodes. But a declaration says that the deployment has run.

**Fix.** That evidence does not count under a declaration. Such a member also reports that it lacks its records, so a removal does not rely on its count.

**Cost.** Listings then fail until the absent nodes return or are removed with `--force`.

**Test.** `DeclaredEmptyMajorityTest`.

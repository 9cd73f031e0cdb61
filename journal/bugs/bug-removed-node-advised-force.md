# A removed node advised `--force`

Found by independent testing of the operator procedures. A node that kept running after its removal reported that the change was waiting, and recommended `zephyr topology apply --force`.

**Cause.** The last version does not reach the nodes that it drops, and the others then ignore them. The node described the pending steps as if all of those were down.

**Fix.** A leaving node that reaches no remaining one says so, and refers the operator to those.

**Test.** `ChangeSafetyTest.RemovedNodeThatReachesNoPeerDoesNotAdviseForce`.

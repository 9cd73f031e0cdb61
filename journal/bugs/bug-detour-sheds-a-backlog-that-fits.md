# A detour shed a backlog that fitted

**Found by** simulating a sudden loss of 30% on the trunk of `herd.toml`. Two of 18 seeds shed frames, and a viewer stalled for 964 ms.

**Cause.** A channel kept its order by priority until the offered load was under 90% of its pacing rate, and so starved the lowest priorities while their load fitted.

**Fix.** The order ends as soon as the load fits. [The entry](../trunk-failure.md#the-sudden-loss-of-30) has the figures and the cost.

**Test.** `SheddingTest.ShedsNoBacklogOnceTheOfferedLoadBarelyFits`.

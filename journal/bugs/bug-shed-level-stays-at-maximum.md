# The shed level stayed at its maximum after a long overload

**Found by** independent testing of the live core. After three to four minutes of overload, a node or link shed every stream for as
long as it was observed, with `/healthz` at 200.

**Cause.** Part of the demand does not depend on the level. Each series of steps up divided that demand by an ever smaller flowing
share, so the extrapolated demand at level 0 grew without a bound, and a step down, which divides by it, became too small to change the
level. At level 33 the kept share was exactly 0.

**Fix.** The kept share stays above 1e-9. The controller integrates the headroom since the last step up. Steps of the right size leave less
than 2 s of it, so more than that disproves the extrapolation, which then returns to 1.

A constant bound on the extrapolation was rejected: a link that carries only the network's most popular streams has a true value of 50 or more,
and would oscillate. So would a decay over time.

**Tests.** `ShedRecoveryTest.RestoresEveryStreamAfterAnyOverload` (100 seeded histories; seed 4 stayed at level 33 before).
`HoldsTheLevelOfALastingOverload` guards against oscillation.

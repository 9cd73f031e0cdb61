# A flapping link delayed other failures, and a lagging node returned

**Found by** restoring [weakened tests](bug-weakened-tests.md).

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| Ten flaps in a congested network caused 13 advertisements, not 8. After more flaps, another link's failure waited for up to 30 ms per site. | One link could use the site's whole budget. | The changes of a site's only failed link, which is withheld anyway, leave a quarter of it. | Those changes are delayed five advertisements earlier. |
| A slow node that still lagged for 8% of the time without streams got them back. | It returned at the threshold of its exclusion. | The lower exit threshold is restored. | Such a node stays without streams. |

**Tests.** `CongestionTest.LimitsFirstFlapsOfLinkWhileCongested`, `FlappingLinkDoesNotDelayTheFailureOfAnotherLink` and `SlowNodeSelectorTest.HasHysteresisAndDoublesTheHoldDown`.

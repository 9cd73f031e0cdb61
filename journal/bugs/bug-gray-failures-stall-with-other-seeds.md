# A change of the watch tree doubles streams, and links shed them

**Found by** a developer who varied the seed of `FailureScenarioTest`.

**Symptom.** Viewers stalled for 1.2 to 6.9 s after the pause or failure of the transit relay `fra`, or of one of its links.

**Trace.** The stalls were shedding on links such as `mad`-`gru`, whose load doubled although no stream's tree had moved onto them.

**Cause.** When a site changed its parent in the watch tree, the new parent took it for a new subscriber and grafted it for 4 s.
The stream's own tree still served the site, usually over another link. Placement knows nothing of grafts and cannot move them.

**Fix.** The first report to a new parent lists the sites that were reported before as `grafted_sites`, unless one of them still waits
for the stream's location. Parents of earlier releases honor that field too.

**Cost.** A site whose parent fails after answering its first watch, but before passing it on, joins without a graft.

| Runs with a stall over 1 s, seeds 1 to 32 | `gray-failures` | `transit-failure` |
| --- | --- | --- |
| Before | 26 | 5 |
| Rejected: splits also use withheld links | 24 | |
| Rejected: alternates start at any site of the stream's tree | 18 | 4 |
| The fix | 2 | 0 |

**Tests.** `DirectoryTest.GraftsNoSiteThatOnlyChangesItsParent`, `GrayFailureScenarioTest.StallsUnderOneSecondAfterShortTransitPause`.

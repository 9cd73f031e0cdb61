# Former parents kept their watches after a partition

**Found by** the counters of 180 real relays in a pause of all links for 1 s.

**Symptom.** For the rest of the run, a relay received about 250 kB/s of streams that it did not watch, beside 140 kB/s that it did.

**Cause.** An entry told its parent to drop a watch only when it went directly to another parent, and only if the old one was reachable 2 s later. In a partition an entry has no parent in between, and its viewers leave
meanwhile. The old watch then lasted until it expired after 20 s.

**Fix.** An entry remembers its last parent, and schedules the unwatch when it gets another one or ends. An unwatch for an unreachable parent is postponed until the watch has expired.

**Cost.** One more address in each entry. The lingers remain: 2 s at a former parent and 5 s at the ingest node, so the first seconds after such an outage still carry about twice the traffic.

**Tests.** Three of the four cases of `FormerParentTest` failed without the fix; the fourth checks that a parent that returns keeps its watch.

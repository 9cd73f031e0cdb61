# A viewer missed a whole broadcast between two others without a gap

**Found by** independent testing of the fixes of joins.

**Symptom.** A viewer has followed one broadcast to its end. Its edge is paused while a second one starts and ends, and a third starts. The viewer got the third, and no gap. Without the third, it got the second's gap, and also a false one of the first, after that one's `ended`.

**Cause.** An edge learns only the newest session, and keeps one closed session. The false gap was the only report of a later broadcast whose end was unknown.

**Fix.** A subscription keeps the last generation of which its viewer has had a frame, a gap or an end. A jump of the generation, or the end of a broadcast without any of those, is a gap of unknown length. Nothing of a session follows its `ended`.

Requiring that the viewer was `overdue` was rejected: a paused edge can read the next broadcast first, and a paused parent in the directory leaves the edge `idle`. A record that names the previous accepted generation would be exact, but every registrar would have to store it.

**Cost.** Tickets that are never claimed, colliding starts, unbans and a cell's cold start skip generations too. A viewer that waits across one gets an empty gap.

**Tests.** `SubscriptionTest.ReportsABroadcastThatIsMissedBetweenTwoOthers` and the five tests after it; `test_broadcast_during_a_pause_of_the_edge_is_a_gap`.

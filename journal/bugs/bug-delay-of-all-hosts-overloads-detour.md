# A short delay of all hosts overloaded one detour

**Found by** a benchmark of a trunk's failure on a slow machine, in which streams moved twice and were shed. Further real runs did not repeat it. It shows in the simulator if every host adds 60 ms to each hop for 0.8 s, just after the failure.

**Cause.** Many links were queued at once, and the streams of each took the whole spare capacity of the same alternate. Streams on a path of over 420 ms moved to the best one whatever its load.

**Fix.** Both moves have the probability of the spare capacity divided by the displaced load of the whole network. A late stream moves with at least 5% per review, so that a lasting delay still ends in shedding by audience.

| A twelfth of the load; added delay per hop, seed | Viewer-frames lost from 0.4 s after the delay, before; after | Path changes |
| --- | --- | --- |
| 60 ms, 1 | 11,953; 1,502 | 3,956; 2,726 |
| 60 ms, 2 | 7,091; 4,386 | 3,470; 2,392 |
| 100 ms, 1 | 32,206; 1,120 | 5,036; 2,342 |
| 100 ms, 2 | 12,877; 1,993 | 3,617; 2,063 |

Wrong guesses: that late hosts waste their pacing rate (a trace of real relays showed that they use it), and that requested keyframes cause the overload (a third of their budget gained nothing).

**Cost.** Where the alternates are nearly full, streams leave a queued link or a late path over several reviews of 400 ms.

**Tests.** `PlacementTest.StreamsOfSeveralQueuedLinksDoNotOverloadTheirAlternate` and `LateStreamsDoNotOverloadTheBestPathDuringADelayOfAllLinks`: 137% and 143% of the capacity without the fix.

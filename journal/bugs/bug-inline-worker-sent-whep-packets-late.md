# An inline worker sent WHEP packets after their deadline

**Found by** independent testing of the clients and connectors.

**Symptom.** After 19 of 25 pauses of an edge for 0.7 s, WHEP viewers got frames as old as the pause. HTTP-FLV viewers got none.

**Cause.** The endpoint posted its flush as a handler. An inline worker runs handlers only after the control thread's sleep, where most pauses begin, so checked packets waited there.

**Fix.** The flush is a send batch of the write scheduler, as for QUIC, and follows the check within the iteration.

**Cost.** None.

**Tests.** `SendsItsDatagramsWithTheWritesOfTheIteration`.

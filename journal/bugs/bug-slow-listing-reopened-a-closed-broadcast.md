# A slow listing reopened a closed broadcast

Found by further seeds of `CatalogProtocolTest`: 7 of 1,800. An outdated check of ages had failed 32 other seeds, and so hidden these.

**Symptom.** A broadcast with a final seal or a successor was listed as finished, and then as running again. Its late segments got positions as if it had resumed.

**Cause.** A listing saw the session, lost the race for the order, and adopted one that had closed the broadcast meanwhile. It then took its old answer of the registrars for a resumption.

**Fix.** Such a listing starts anew. Dropping that answer instead would end a broadcast that has really resumed since the other listing's lookup.

**Cost.** One more lookup for a listing that overlaps the end of a broadcast.

**Test.** The seeds `StaleSession` of `CatalogProtocolTest`.

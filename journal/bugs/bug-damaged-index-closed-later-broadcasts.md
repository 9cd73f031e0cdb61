# A damaged index entry of 0.2.0 closed the stream's later broadcasts

**Found by** flipping a bit in each byte of such an entry at one member, to learn what rebuilding the database from its peers would gain.

**Symptom.** With a higher generation in the key, the next broadcast was listed as finished while it ran, and its positions were late. By the code, a deletion of all recordings would have covered the stream's future broadcasts.

**Cause.** That release has no checksums, and the migration made a broadcast of each generation in the index.

**Fix.** The catalog is rebuilt from every store at the upgrade anyway. A broadcast that no store confirms now only makes a listing wait for its holders. So damage to the key or the time changes nothing, and a holder that names no node needs the partial option with one region.

**Open.** No damage in such a database is [detected](../committed-positions.md#what-cannot-be-decided). Its other values that are read are the registrars' entries, which every boot merges with those of the peers; a sole registrar has none to compare with.

**Tests.** `DamagedIndexTest`.

# A node admitted revoked tokens for good after its database was replaced

**Found by** independent testing under overlapping faults.

**Symptom.** A running node set its damaged metadata database aside. After its next restart it lacked the earlier revocations of one origin, and so did nodes that caught up from it.

**Cause.** The new database had only later revocations, and the highest stored sequence number of an origin was taken for a complete prefix.

**Fix.** A node that boots with a database that has lost entries moves its stored revocations to its own new origin, so its peers send every other origin again. The first version did so for a restored or copied database too, which has no holes; independent testing showed that each moved data directory doubled the revocations. A key that is written with the first revocation tells the two apart.

**Cost.** Those revocations exist twice. A lone relay has no peer, and loses the earlier ones.

**Tests.** `RevocationServiceTest.FetchesWhatItsDatabaseLostWhileItRan` and `RestoredDatabaseAddsNoRevocation`.

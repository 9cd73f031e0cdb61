# A revocation was confirmed for a site whose cut-off node lacked it

**Found by** a review of the exceptions in the guides.

**Symptom.** A node that was cut off from its own site served revoked tokens, although the reply had no `pending_sites`.

**Cause.** A site counted as confirmed once its leader had stored the revocation.

**Fix.** A leader's acknowledgement has the lowest sequence number of its site's nodes, and says whether that covers all of them. Otherwise the site is pending. The origin asks each node of a site whose leader runs 0.4.0.

**Not chosen.** Asking every node takes 1,000 messages for each batch at full size. Refusing revocable tokens at a cut-off node would end the viewers of a surviving site in every partition, and a paused node cannot act in time.

**Cost.** A node that is down looks the same, so its site is pending too. A node that hangs delays the reply until its site notices, for 2 s at most.

**Tests.** `RevocationServiceTest.SiteOfANodeThatIsCutOffFromItIsPending`.

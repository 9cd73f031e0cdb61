# A repeated field of a JSON body was accepted

**Found by** independent testing of the control API.

**Symptom.** `{"ban_s": 600, "ban_s": 0}` got 200 and set no ban.

**Cause.** The JSON library keeps the last value of a key, so the check for repetitions saw one.

**Fix.** The body is read as a stream of members, each of which passes the check of query parameters.

**Cost.** None.

**Tests.** `AdminRouterTest.NamesTheInvalidField`.

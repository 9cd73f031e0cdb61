# SRT handshakes without a token made an edge refuse viewers

Found by independent testing of the clients and connectors.

**Symptom.** With a public token key, 15,000 conclusions per second with a random signature saturated a worker, and 20 of 23 viewers were refused.

**Cause.** Each datagram cost a signature check, and a cookie can be used again.

**Fix.** Refusals get 5% of a worker. Beyond that, only a conclusion from a host or a socket without a recent refusal is examined, for another 5% each. A limit for each address alone would not hold against many addresses, and a shared one alone would lock out every caller.

**Cost.** During a flood, a caller that has just been refused gets no reject code. A flood from thousands of hosts delays or excludes other SRT callers.

**Test.** `SrtRefusalBudgetTest`.

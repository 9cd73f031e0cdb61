# A name with over 3,000 broadcasts and gaps had no running playlist

**Found by** the design of [committed positions](../committed-positions.md#long-orders), and again by independent testing of the catalog.

**Symptom.** While such a name was live, its playlist had status 503 without `partial=1`.

**Cause.** The order is one Paxos value, and had to fit into one message of 256 KiB.

**Fix.** `RpcEndpoint` sends a longer message in fragments. On real relays, a name with 30,000 runs got its running playlist in 0.4 to 0.9 s with two sites and with three. Its acknowledgements took 0.05 s with three sites, and 0.15 to 0.35 s with two, where each waits for a position; the first took 1.15 s.

| Option | Verdict |
| --- | --- |
| A denser encoding | Not built. A broadcast's random nonce has 8 bytes, so it only triples the limit. |
| Derive the runs of closed broadcasts from their entries | Not possible. A reader could not tell a late entry from one that has a position. |
| Pages of runs, stored beside the entries | Not built. A trim, a pull and a read of one extent would each need the pages of the order that they have read, and a member of 0.4.0 would take their entries for late ones. A listing reads every entry anyway, so its cost would stay linear. |

**Cost.** Each commit of a position sends the whole order about 14 times, at 25 bytes for each run, so a limit remains: 32,768 runs, or a broadcast every 8 s for 72 h. Release 0.4.0 reads no fragments, so the limit stays at 3,000 while one of its nodes runs.

**Tests.** `LongOrderTest`, `FragmentAssemblerTest`.

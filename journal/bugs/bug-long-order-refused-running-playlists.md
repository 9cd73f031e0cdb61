# A name with over 3,000 broadcasts and gaps has no running playlist (open)

**Found by** the design of [committed positions](../committed-positions.md#long-orders), and again by independent testing of the catalog.

**Symptom.** While such a name is live, its playlist has status 503 without `partial=1`.

**Cause.** The order is one Paxos value, and must fit into one message of 256 KiB.

**A fix was built and reverted** (13e68730). `RpcEndpoint` sent a longer message in fragments, up to 32,768 runs. On links of 1 Gbit/s, a name with 30,000 runs got its running playlist in under 1 s. Independent testing then found two worse bugs:

- Each commit of a position sends the whole order about 14 times, and a call repeats its request before a slow link has carried it. With 14,000 runs at 10 or 25 Mbit/s, two sites acknowledged none of that stream's segments, and another stream's took up to 12 s.
- A member that was rolled back to 0.4.0 aborted at each read of such an order, which its own disk had. Nothing in a later release can prevent that, so an order must stay within one message.

A fix must therefore commit only the change of the order, and store the rest in values that 0.4.0 can read.

| Other option | Verdict |
| --- | --- |
| A denser encoding | Not built. A broadcast's random nonce has 8 bytes, so it only triples the limit. |
| Derive the runs of closed broadcasts from their entries | Not possible. A reader could not tell a late entry from one that has a position. |
| Pages of runs, stored beside the entries | Not built. A trim, a pull and a read of one extent would each need the pages of the order that they have read, and a member of 0.4.0 would take their entries for late ones. A listing reads every entry anyway, so its cost would stay linear. |

**Test.** `LongOrderTest.PositionsBeyondTheLimitOfRunsNeedThePartialOption`.

# Relays that share a busy machine recover slowly (open)

**Found by** `benchmarks/pause_recovery.py`. It shows with 48 to 68 relays on four cores that other work shares: 0.2.0 was on time again within 1 s in
seven runs, whereas 0.3.0 and 0.3.1 took 1 to 12 s or never recovered. Both collapse if the link emulator has no higher priority than 64 relays.

**The loop.** The emulator is always runnable, so its share of the CPUs falls as more relays have work. A stall of it makes every channel suspect. Replays, detours, new
channels and their parity then give all relays work, which prolongs the stall. Later the delays change routes, and the directory's entries rise 40-fold for seconds.

**The regression is in the margin, not in the loop.** With all links behind one simulated queue, 0.2.0 and 0.3.1 behave alike:

| 64 relays | 0.2.0 | 0.3.1 |
| --- | --- | --- |
| Recovery from a pause of 1 s, with a queue rate of 1.25, 1.5, 2 and 3 times the load | 13, 6, 3, 1 s | 12, 6, 3, 2 s |
| Datagrams in a second with stalls of up to 100 ms, over the normal rate | 2.2 | 2.2 |

Real relays of 0.3.1 need 10 to 30% more CPU time under this load, and about 40% more when idle. The profile is flat. The number of shards, 1 or 16, made no difference.

**Attempts.**

- [Control messages multiplied](bug-control-messages-multiply.md), which 0.3.1 had made ten times worse. That is fixed, and the collapse remains.
- A suspicion waited 100 ms longer while acknowledgements from other sites were overdue too. The factor 2.2 fell to 2.0 if all sites had to be overdue, to 1.65 with a majority, and to 1.4 with any two.
  Two real runs of the last variant recovered no faster, and it delays the repair of two simultaneous failures, so it was dropped. The machine's load average was over 100.

**Test.** `NetworkStallTest.KnownIssueStallOfAllLinksAddsLittleTraffic`, an expected failure: a stall of 120 ms multiplies the bytes of half a second by 2.7. Only the benchmark shows the collapse.

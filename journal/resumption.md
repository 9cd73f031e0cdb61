# Resuming sessions at any edge

**Problem.** When a site with 4,800 viewers on the default transport failed, each client made a QUIC handshake at its next edge, and a worker answers about 400 of those per second.
The longest stall was 1.3 s.

**Chosen.** A ticket from which every edge derives a secret, with the subscription in the first datagram ([docs/last-mile.md](../docs/last-mile.md#resumption)). It grants nothing, so tokens and
revocations apply as before. The session's keys depend on a random value of the edge, so a replayed request gets no media. The price is that a resumed session has no forward secrecy.
With it came [admission by predicted utilization](../docs/edge.md#admission), since a crowd joins before its cost shows.

**Not recorded.** The options that were tried and their figures. `benchmarks/edge_failover.py` measures the stall; the targets of 600 ms, and of 1 s behind `4g`, have no recorded result.

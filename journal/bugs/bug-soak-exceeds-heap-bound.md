# `make soak` exceeds its heap bound (open)

**Found by** a run of one hour on `c93298a`.

**Symptom.** Two of six relays grew by 5.0 and 5.4 MiB from the second quarter to the last. Single samples of a relay vary by as much.

**Cause.** One registrar ran for 50 minutes and 15,769 streams under jemalloc's profiler, on `de864b6`. These call stacks grew in every quarter of its 26 dumps:

| Live KiB in the second and the last quarter | | Bound |
| --- | --- | --- |
| The registrar's entries and names | 1,137; 2,435 | 20 million names |
| The channels' duplicate windows | 208; 426 | 512 KiB each |
| The ids of completed storage messages | 80; 191 | 16,384 ids |
| A shard's message queue | 148; 220 | Its largest batch |
| `ReplayQueue`'s size estimates | 53; 112 | 16,384 streams |

That is under 2 MiB, most of it each name's epoch, which exclusivity needs. Resident memory follows in [steps of 2 MiB](../heap-growth.md#resident-memory),
so we infer that one more step decides the check. The five unprofiled relays of that run grew by 0.9 to 3.1 MiB, within the bound.

**No fix.** Deleting a name's entry earlier would refuse the tickets of its publisher.

**A wrong check.** The run also reported three leaked threads. They are the SRT listener's, which start at its first datagram. The soak now sends one before
its first sample, with the same tolerances; an independent review confirmed that.

**Test.** `make soak`, which `make test` does not run.

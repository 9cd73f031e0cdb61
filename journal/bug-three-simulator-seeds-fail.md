# Three seeds of the simulator fail (open)

**Found by** seeds 1 to 2,000 on `02dd50a`; not shown on real processes.

**Symptom.** Seeds 891 and 1245 break the availability rule: site0/1 tells its clients to move. In seed 1792 a frame arrives after 510.8 ms.

**Cause.** Not traced. The suspects are `a92338b`, which confirms one-way queues sooner, `4d0978b`, which keeps clock bounds across
restarts, and `3a494da`, which checks deadlines in more cases.

**No fix tried.**

**Test.** `zephyr simulate --seed` with those seeds, which `make test` does not run.

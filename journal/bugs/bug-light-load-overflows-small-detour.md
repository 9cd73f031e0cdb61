# A lightly loaded link's traffic overflows a small detour

Found by independent testing of the overlay. A transit site that carried 20 Mbit/s on links of 1 Gbit/s failed. The streams lost 0.3 s
of frames on a detour of 5 Mbit/s, while a third path was idle.

**Cause.** A load was advertised only when it had moved by 5% of the link's own spare capacity. The link's load was therefore 0, and
every detour seemed to hold it.

**Fix.** A change is also advertised if it exceeds both 5% of the network's smallest capacity and a quarter of the load. Cost: more
advertisements, at the routine interval, in a network whose capacities differ.

**Test.** `TransitFailureTest.LosesNoFrameBesideAnIdlePath`. The rare losses of [local repair](../local-repair.md) remain.

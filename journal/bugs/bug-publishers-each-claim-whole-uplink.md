# Each publisher of a connection got 75% of its uplink as a target

**Found by** independent testing of the clients.

**Symptom.** Two targets summed to 135% of the uplink.

**Cause.** Each controller used the connection's whole estimate.

**Fix.** `UplinkAllocator` divides it.

**Cost.** One table update per frame.

**Tests.** `SlowUplinkTest.PublishersOfOneConnectionShareTheTarget`.

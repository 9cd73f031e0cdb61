# A delayed node stayed a directory root

Found by independent testing of the backbone. With 1.2 s on the links of a registrar's site, first joins between two healthy sites took 2.5 s.

**Cause.** Roots and watch trees took any live node.

**Fix.** A node whose paths are late advertises that, and then ranks last as a root, standby and parent. On real relays the joins took 0.17 s.

**Cost.** The root's entries move twice. Relays of 0.4.0 would choose other roots, so the rule waits until none is live.

**Test.** `DegradedLinkTest.DelayedRootDelaysNoJoinBetweenOtherSites`.

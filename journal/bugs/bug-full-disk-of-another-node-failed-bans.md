# With two sites, a full disk at another node failed every ban

Found by independent testing of the fix that [copies a sole member's bans](bug-one-lost-disk-lifted-the-bans-of-two-sites.md).

**Symptom.** While the disk of the node with the copy was full, every ban and unban got 503 after 5 s. A stopped node blocked nothing.

**Cause.** `BanBackup` took the first reachable node, and waited for its receipt without a timeout.

**Fix.** After 1.5 s beyond the round trip, the next node gets the copy. Once all have timed out, no request waits, and they get the copy in turn until one sends a receipt.
`NodeStatus::is_store_writable` was no substitute: it describes the recordings, and is also false at their quota.

**Cost.** The first request waits for one timeout for each such node, so with three or more of them it can still get 503. While no other node can write, a ban has one copy.
A node of the registrar's own site that has taken over keeps the copy until either node restarts or is unreachable.

**Tests.** `BanBackupTest.NodeWithAFullDiskDelaysOneRequestAndGetsTheBansLater`, `ThreeNodeBanBackupTest.AnotherNodeReplacesOneWithAFullDisk`.

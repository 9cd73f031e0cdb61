# With two sites, a restart of the other node delayed bans

Found by independent testing of the fix that [copies a sole member's bans](bug-one-lost-disk-lifted-the-bans-of-two-sites.md).

**Symptom.** With 20,000 earlier bans and sites 250 ms apart, 19 of 100 bans took over 1 s after a restart of the node with the copy, and 5 got 503.

**Cause.** A new recipient gets every ban again, one batch for each round trip, and a new ban waited for its turn in the order of the keys.

**Fix.** Changed bans are sent first. The slowest of the 100 takes 0.5 s.

**Cost.** None measured. A stop that changes no ban still waits if the earlier ban of its name is in the queue, because after a boot of the registrar that ban may never have been copied.

**Test.** `BanBackupTest.NewBanIsCopiedBeforeTheEarlierOnes`.

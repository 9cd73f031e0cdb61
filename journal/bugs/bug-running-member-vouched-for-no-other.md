# A running member with the history vouched for no other

**Found by** independent testing of the catalog, and by reading.

**Symptom.** A node of a new deployment had not started yet, and one catalog member was restarted. After the later failure of another member, listings, playlists and deletions had 503, although both survivors had their disks. Release 0.4.0 answered.

**Cause.** [A read needs the history from two voters](bug-lagging-member-vouched-for-a-lost-disk.md). While a node is absent, a restarted member regains it only beside another that is settled, or had it on its disk at its boot. A founder, or a member that had caught up with an empty disk, counted as neither until its own next restart.

**Fix.** A member counts as soon as it has the history, which is when it writes the marker that its next boot would trust. Whether it is verified is unchanged.

**Cost.** None.

**Tests.** `ShardHistoryTest`.

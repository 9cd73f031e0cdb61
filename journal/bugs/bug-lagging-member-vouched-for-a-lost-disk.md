# A member that had missed a commit vouched for one that had lost it

**Found by** independent testing of the operator procedures.

**Symptom.** One member of three was cut off for 4 s during a broadcast. Later a second one was down, and the third was restored and started with `zephyr recover`. Listings had 2 of 5 acknowledged segments, with status 200. Two empty disks beside the lagging member did the same without a declaration.

**Cause.** A read needed the history from only one voter. But a settled member has only the commits in whose quorums it was, and the restored member voted although it had recovered from no read quorum.

**Fix.** A read quorum of the voters must have the history. Writes are unchanged, so recording continues.

**Not chosen.** Catching up after every outage shortens the lag, but no member can prove that it has missed nothing while another is down, so the read would need this rule anyway.

**Cost.** If one member is down and another has lost its disk, `zephyr recover` no longer makes listings, trims and deletions succeed. They wait until the first returns or is removed.

**Tests.** `LaggingMemberTest`.
